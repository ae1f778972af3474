# A saturated link to the store saves few writes (open)

**Symptom.** On a link below the load's needs, nearly all writes time out with an unknown outcome (A64).

**Cause.** Nothing refuses a write for lack of bandwidth. A root has all batches until a spill ends, so it grows until its put outlasts the request timeout. Each retry is as large.

**Failed attempt.** A congested log refused writes while its oldest batch had waited for some time. That gave callers an answer, but came too late to keep the root small.
It also refused writes after one held commit, which `FencingScenarioTest` showed. By its latency alone, a log cannot tell a full link from a stalled put.

Simulated: two replicas, 400 writes a second for 60 s, and a request timeout of 3 s. Each cell has the saved and the unknown writes of 24,000; the others are refused.

| Refusal after | 30 KB/s | 120 KB/s | 200 KB/s |
| --- | --- | --- | --- |
| Never | 42; 23,958 | 528; 23,472 | 1,163; 22,837 |
| 3 s | 42; 1,268 | 528; 1,229 | 1,024; 904 |
| 1 s | 42; 443 | 544; 168 | 4,762; 800 |

Not tried: a limit on a root's bytes from the measured bandwidth, and a timeout that grows with each retry of one put.

**Test.** `SaturatedLinkScenarioTest`, with an expected failure.
