# A survivor took over more keys than its heap fits

**Found by** the stress tester, a model, from a list of known bugs.

**How it showed.** Two of three replicas with 120,000 keys each were killed, and the survivor exited with an `OutOfMemoryError`.

**Cause.** Takeovers had no limit. A key's name was not counted, and neither were the indexes and key lists of the logs in recovery.

**Fix.** Held keys are counted with their names. Idle keys are taken over up to 60% of the memory budget, and those with a request or a due timer up to 65%. A recovery reserves its heap and shares its keys' bytes with the log's index, and further recoveries wait while large ones still have keys to offer.

In that case the survivor holds 148,000 keys. Its live heap is 358 MB, of which 328 MB are counted.

**Cost.** The other keys get `too_many_keys`, and their timers and all erasures wait, until a replica has room. A recoverer starts two logs at a time.

**Test.** `HeapAccountingTest.takesOverOnlyTheKeysThatFitUntilAnotherReplicaJoins`.
