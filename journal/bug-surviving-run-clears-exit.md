# A surviving run cleared the exit of another input

**Found by** a tester of the quarantine fixes, a model. 0ae465f has it too.

**Symptom.** Three clients sent a correct request that allocates much, and a fourth sent one that fills the heap. The only replica exited every 12 s, and nothing was quarantined.

**Cause.** The provisional entry of each run replaced that of the earlier exit, and was removed when the run survived. So every exit counted as the first.

**Fix.** An entry replaces only one with the same input hash.

**Cost.** If a killed request is not retried, its exit counts for a day, and a second kill in that time quarantines the operation for 30 s.

**Limit.** One input, or the timers of one operation, that alternately survives such a run and fills the heap still clears its own exits. Keeping those would let any two kills in a day quarantine a correct operation.

**Test.** `QuarantineTest.survivingRunClearsOnlyTheExitOfItsOwnInput`.
