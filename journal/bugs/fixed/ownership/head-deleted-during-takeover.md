# A key stayed unavailable if its head was deleted during a takeover and then restored

**Found by** simulator seed 990632 at commit 05f493b9, as a violation of promise 5. No write is lost, and no answer is wrong. Three of 20,000 further seeds had the same symptoms: a report of an absent head, and then repeated forwards to the holder.

**Trace.** The fault `DELETED_HEAD` hides the head. A successor's head put is accepted, but its response is lost, and the resend is rejected. The read-back finds no head, so the takeover reports damage and ends.
After the restoration the head names the successor's open log, which has no round for the key. A later join makes another replica the key's target. That replica forwards each request to the holder that the head names,
and `Router.route` returns a `to_holder` request for a key that is not held. Only a takeover on the successor would release the round (rule 4), and none starts there.

**Cause.** A read-back without a head counted as a lost put. It shows neither outcome.

**Fix.** Such a put is unresolved, like an abandoned one (rule 10). The takeover reads the head every second, answers `corrupt_state` meanwhile, and releases the round once a head names its log.
Letting every replica that is asked as the holder read the head would also work, but adds a read to each stale forward.

**Test.** `DeletedHeadScenarioTest.releasesRoundWhoseHeadIsDeletedBeforeItsReadBackAndThenRestored`. Seeds 81001002, 81008931 and 81011213 passed with the fix.
