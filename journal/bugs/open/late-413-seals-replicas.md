# Each retry of a write that a proxy refused sealed a replica

Found by the faults tester, a model. A proxy answered 413 only after the body, so the start did not notice its limit. A write of 2.2 MB never got a
final answer.

**Cause.** A refused commit ends the log, since the state before the write no longer exists. The limit that follows belongs to one replica, and the
key moves to the next.

**Fix.** A write that exceeds 512 KiB and every size probed so far is aborted like a page miss, and runs again after the put of a temporary object of its size.
If that gets 413, the write is rejected and its id stays unused. Uploading the required 64 MiB at each start was rejected as too slow.

**Failed attempt.** Probing by the size of the input missed timers, small inputs that write much, and the names of deleted entries.

**Concurrent writes of several keys** shared one spill, whose refusal ended the log. A refused spill is now split by key, as a merge is, and only the refusal of one key's record ends the log.
Its parts are stored one at a time, so its writes wait for an upload of each. A spill does not remember a refused size, since one wrong 413 would then slow all later commits.

**Still open.** The concurrent writes of one key share a record, which cannot be split since the states between them no longer exist. A limit that is
lowered after a probe also ends one log. Not built: probing by the sum of a key's unspilled writes, and delaying a write while that sum exceeds the limit. On a store without
a limit, every new peak of that sum would then stall the key's writes for an upload of its size.

**Roots are not split either.** Another tester, a model, sent 20 KB a second to each of 150 organizations behind a limit of 1 MiB. A root has all unarchived change records, so it was refused, with 10 to 18 seals in 12 s.
A sealed root also has the fenced stream batches, and had up to 3.6 MB, so up to all keys stayed unavailable, also after a restart, until the limit was removed. No write was lost, and 0.3.0 does the same.
No fix was tried: a seal that spills its batches changes rule 16, and interval objects, slots and history files were refused too.

History files of 2 MiB are retried whole, so behind that limit a light load kept an erasure `pending` for over 125 s, in three of three runs.

**Cost.** One more upload and one more run of the command for the first write of each size in a process. [A second probe](../fixed/store/size-probe-rejects-fitting-write.md)
follows a refusal. On a very slow store, the probe adds to [the round trips of the placeholder](../../decisions/commit/late-put-after-erasure.md#cost), and that first write can time out.

**Tests.** `SizeLimitTest` and `RefusedSpillScenarioTest`, whose `savesConcurrentWritesOfOneKeyThatTogetherExceedTheLimit` and `savesSmallWritesThatTogetherExceedTheLimitInOneRoot` are expected failures.
