# 1,000 replicas do not start together (open)

- **Found by** the lead, a model, [on 100 four-core machines](../../measurements/separate-machines-0.4.md#answers) at 25ca33cd, which has the [fix for peer keys](../fixed/membership/mass-start-overloads-first-shard.md#again-through-connections).
- **Symptom.** With starts spread over 10 s, and over 55 s, the first of eight shards stopped answering in time, and replicas exited with `did not join within PT1M`.
- **Cause.** Not traced. The first shard's load grew faster than the fleet, as the table shows. Ten replicas shared four cores, so suspicions may explain the roots and the top-level requests.
  Once the shard was slow, it got 48,000 probes in 20 s, and 17,500 connections. Its machine's network tunnel was then saturated.
- **Attempts.** The fix for peer keys was not enough. 9b94708f holds back retries to a stalled shard and probes a shared fault less often, but has not run at this size.
- **Test.** None. The simulator starts 1,000 replicas, because it has no connections, peer keys or start-up probe.

| Replicas that had joined | Top-level GETs a second | Top-level puts | GETs of peer keys | Root puts | Responses, MB/s | Connections |
| --- | --- | --- | --- | --- | --- | --- |
| 195 | 330 | 45 | 140 | 40 | 3 | 2,120 |
| 395 | 860 | 130 | 300 | 140 | 9 | 2,846 |
| 574 | 2,100 | 270 | 540 | 310 | 19 | 3,136 |
| 677 | 3,300 | 330 | 910 | 370 | 36 | 3,784 |
