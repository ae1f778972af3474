# With the commit stream, a slow store link fails writes

**Found by** a developer, a model, from the simulated latencies in [commit-stream.md](../../../decisions/commit/commit-stream.md#open-a-saturated-link), whose cap lasted only 15 s.

**Symptom.** Four real replicas took 1,000 writes a second for 40 s, with uploads capped at 420 KB/s. With the stream, 25,558 writes failed after 60 s of retries.
With roots alone none did, at a p99 of 2.7 s. All totals were right, and no log was sealed.

**Cause.** Resent segments and the fallback roots join the queue that made them late. The roots grow while the spills wait in it, and then time out and are resent too.

**Failed attempts.** Failed writes of about 50,000 in the simulator, one run each:

| Change | 600 KB/s | 500 KB/s | 420 KB/s | 350 KB/s |
| --- | ---: | ---: | ---: | ---: |
| Roots alone | | 0 | 4,744 | 7,845 |
| The stream | 26,224 | 25,262 | 24,568 | 25,907 |
| A: no segment is resent | 0 | 18,781 | | |
| B: no root is hedged while attached or congested | 4,954 | 27,973 | 24,310 | |
| C: spills at 32 KB | 4,682 | 25,287 | 18,176 | |
| A and B | 0 | 0 | 19,673 | 27,063 |
| A, B and C | 0 | 0 | 277 | 15,101 |

All three together come close to roots alone, which fail on a slower link too. They were not kept: they remove the protection from stragglers on a healthy link, and spill
four times as often. That cost was not measured. Not tried: resending a segment only after a later one is confirmed, and admitting writes at the link's rate.

**Fix.** [Congestion control](../../../decisions/commit/stream-congestion.md) of segments, fallback roots and spills.

**Test.** `StreamFleetTest.failsNoWriteOnLinkThatSufficesForRootCommits` and `LimitedStoreTest`.
