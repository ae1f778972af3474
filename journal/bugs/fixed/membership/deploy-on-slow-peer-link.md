# A rolling deploy failed writes on a slow peer link

**Found by** the core tester, a model. With 1,500 organizations of 50 KB and peer links of 10 Mbit/s, 18 of 267 transactions of 100 KB timed out, and each drain took its full 20 s.

**Cause.** A handoff sent each key's state at the pace of the grants, and sent it again each second while the first copy was still queued. Large requests waited behind both.

**Fix.** `Custody` sends a state once to each successor, and none while that successor has not acknowledged 1 MB. The successor reads the others from the store.

| Build, one run each | Failed writes | Slowest write, s |
| --- | --- | --- |
| Before | 18 | 10 (timeout) |
| No repeated state | 7 | 10 (timeout) |
| Both | 0 | 3.0 |

**Cost.** A key whose offer is lost or beyond that bound needs reads of its head and log. A tester, a model, measured that on fast links with keys of 80 to 300 KB: three to four times
the GETs, and a p90 up to 25% higher. With the commit stream and a drain of 6 s, the median latency rose from between 0.3 and 0.7 s to between 0.7 and 1.2 s.

**Tests.** `HandoffScenarioTest.repeatsOfferToOneSuccessorWithoutItsState` and `boundsTheStateThatASuccessorHasNotAcknowledged`.
