# An outbox backlog reads the same pages for every write (open)

**Found by** the simulator: seed 734140 at commit 63758333, "key=key-0 still has a job after PT37.25S and 69 saved writes".

**Symptom.** The key is slow, but makes progress. Without the timeout, it finishes after 71 s and 147 writes, and the seed passes every other check.

**Cause.** The seed draws pages of 109 bytes, a cache of 4,811 bytes and gets with a p99 of 150 ms. The tree is deep, and the paths that one write reads do not fit the cache.
Pages are pinned for one request only, so each write has about 35 page misses, half of them in `OutboxQueues.listFronts`.

| 120 entries on such pages, mean of 10 seeds | 0ae465f | c29da36b |
| --- | --- | --- |
| Cache of 4,811 bytes | 96 s | 99 s |
| The same, with three timers | 97 s | 109 s |
| Cache of 1 MiB | 2 s | 2 s |

**Not tried.** Keeping a key's pages pinned across its due work. They would need a reservation in the memory budget between the requests.

**Test.** `OutboxBacklogScenarioTest.deliversBacklogInTimeIfThePagesOfOneWriteExceedTheCache`, an expected failure.
