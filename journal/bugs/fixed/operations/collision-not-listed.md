# A reused event id was never listed

Known as a limit of the search; shown by the state tester, a model.

**Symptom.** An id that was reused with another timestamp on day 34.5 was counted twice, and `id-collisions` passed its version with a count of 0. So it did on a key without later writes.

**Cause.** A reuse waits for up to two days in the head and in a small run. The run with the first write expired meanwhile. An idle key had no checkpoint for the search, except the one that dropped that run.

**Fix.** A checkpoint that finds expired timestamps flushes the ids, and records the version and the expired range. The search then waits for no run, and ids of that range
are dropped, by expiry or by a rewrite, only once it has reached that version. A run that awaits its search schedules a checkpoint, as an expiring one does.
Finishing the search within the expiring checkpoint was rejected: on a hot key it reads gigabytes of filters.

**Cost.** One more flush and search for each expiry, and about 12 bytes in the head. `0ae465f` ignores the new fields.

**Test.** `IdCollisionTest.listsReuseWithinFiveDays`.
