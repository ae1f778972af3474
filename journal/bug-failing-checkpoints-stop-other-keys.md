# Keys whose checkpoints failed stopped the other keys

**Found by** the limits tester and the damage tester, both models.

**How it showed.** Two or three keys with a damaged page kept writing. Other keys' jobs did not run, and their writes of 100 KB were refused.

**Cause.** Each key could fill 24 MB of a shared limit of 64 MB, and only a checkpoint frees it.

**Fix.** A key that is due for a checkpoint must leave 16 times its own backlog free, up to half of the limit. That also covers checkpoints that stall without failing. After a checkpoint has met a damaged page, the key accepts only small writes until one succeeds.

**Cost.** Keys with a large backlog together get 32 MB instead of 45 MB.

**Still open.** A key is known to stall only after the write that starts its checkpoint. Enough such first writes, 45 MB from about a dozen keys or more, still fill the limit: `servesOtherKeysWhileTheCheckpointsOfManyNeverComplete`. A fix needs logged writes that can leave the heap, but runs are merged from memory.

**Test.** `HeapAccountingTest.servesOtherKeysWhileTheCheckpointsOfSomeNeverComplete` and `refusesLargeWritesOnceACheckpointHasMetADamagedPage`.
