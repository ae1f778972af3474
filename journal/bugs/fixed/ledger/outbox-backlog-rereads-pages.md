# An outbox backlog read the same pages for every write

**Found by** the simulator: seed 734140 at commit 63758333, "key=key-0 still has a job after PT37.25S and 69 saved writes".

**Symptom.** The key is slow, but makes progress. Without the timeout, it finishes after 71 s and 147 writes, and the seed passes every other check.

**Cause.** The seed draws pages of 109 bytes, a cache of 4,811 bytes and gets with a p99 of 150 ms. The tree is deep, and the paths that one write reads do not fit the cache.
Pages were pinned for one request only, so each write had about 35 page misses, half of them in `OutboxQueues.listFronts`.

| 120 entries on such pages, mean of 10 seeds | 0ae465f | c29da36b |
| --- | --- | --- |
| Cache of 4,811 bytes | 96 s | 99 s |
| The same, with three timers | 97 s | 109 s |
| Cache of 1 MiB | 2 s | 2 s |

**Fix.** A firing whose key is due again passes its pinned pages, up to 1 MiB, to the next firing. They stay reserved for at most 100 ms. The test's backlog takes 5 s.

**Cost.** That reservation. A firing that pins more still depends on the cache.

**Test.** `OutboxBacklogScenarioTest.deliversBacklogInTimeIfThePagesOfOneWriteExceedTheCache`.
