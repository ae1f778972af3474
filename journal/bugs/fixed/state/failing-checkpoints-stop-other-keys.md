# Keys whose checkpoints failed stopped the other keys

**Found by** the limits tester and the damage tester, both models.

**How it showed.** Two or three keys with a damaged page kept writing. Other keys' jobs did not run, and their writes of 100 KB were refused.

**Cause.** Each key could fill 24 MB of a shared limit of 64 MB, and only a checkpoint frees it.

**Fix.** A key that is due for a checkpoint must leave 16 times its own backlog free, up to half of the limit. That also covers checkpoints that stall without failing. After a checkpoint has met a damaged page, the key accepts only small writes until one succeeds.

That left the first writes of many keys, since a key is known to fail only after the write that starts its checkpoint. So once the backlog is half full, a checkpoint whose pages fail or are damaged puts only the head, which carries the writes as after a takeover. The log drops them, and the state [can be unloaded](../ownership/carried-writes-block-takeovers.md).

**Cost.** Keys with a large backlog together get 32 MB instead of 45 MB. Other keys' large writes can still be refused for the 1 to 3 s in which a failure is detected.

**Failing head puts (A63).** Logged writes cannot leave the heap then, since runs are merged from memory, so 45 MB of first writes to such keys filled the limit. A checkpoint whose pages are stored has no copy any more,
so its key now counts twice, not three times, which frees a third. Once such keys hold an eighth of the limit, a write that would be due needs a head put of its key after the latest stall, or a round that started after it.
Otherwise it is refused, and starts that put. So further failing keys cannot take the freed part. A key still keeps its logged writes during an erasure, or if its head already carries over 524,288 entries.

**Failed attempt.** Above a threshold of the backlog, a write that would be due first waited for a checkpoint of its key, and was refused if the key was failing. At half of the limit the healthy key was still refused. At a quarter it was served, but three tests of failing page puts had their writes refused too early. Counting only the keys with a pending head put was not tried: concurrent first writes can fill the limit before any of their head puts starts.

**Test.** `HeapAccountingTest.servesOtherKeysWhileTheCheckpointsOfSomeNeverComplete`, `servesOtherKeysWhileTheCheckpointsOfManyNeverComplete`, `servesOtherKeysWhileTheHeadPutsOfManyFail`, `servesHeldKeyWhileFurtherKeysWithFailingHeadPutsWrite`, `keepsTheWritesOfCheckpointsWithoutPagesAfterACrash` and `refusesLargeWritesOnceACheckpointHasMetADamagedPage`.
