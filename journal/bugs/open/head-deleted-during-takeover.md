# A key stays unavailable if its head is deleted during a takeover and then restored (open)

**Found by** simulator seed 990632 at commit 05f493b9, as a violation of promise 5. No write is lost, and no answer is wrong. Three of 20,000 further seeds had the same symptoms: a report of an absent head, and then repeated forwards to the holder.

**Trace.** The fault `DELETED_HEAD` hides the head. A successor's head put is accepted, but its response is lost, and the resend is rejected. The read-back finds no head, so the takeover reports damage and ends.
After the restoration the head names the successor's open log, which has no round for the key. A later join makes another replica the key's target. That replica forwards each request to the holder that the head names,
and `Router.route` returns a `to_holder` request for a key that is not held. Only a takeover on the successor would release the round (rule 4), and none starts there.

**Remedy, from the code and not tested.** A restart of the replica that the head names ends the round.

**Not tried.** Keeping the takeover until its head reappears, as a checkpoint does; or letting a replica that is asked as the holder read the head and apply rule 4.

**Test.** None; any change of the protocol changes what the seed does.
