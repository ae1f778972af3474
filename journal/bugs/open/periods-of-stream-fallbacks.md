# The write p99 doubles for periods of seconds

With 16 replicas, 15,000 HTTP writes a second and default settings, the handoff p99 at 80cabaaf is 168, 154 and 164 ms. A single run had given 101 ms [after the work on deploys](../../decisions/ownership/deploy-tail.md), without change history.

The p99 of each second alternates between about 90 ms and 150 to 220 ms. Two of six runs had that before any fault, and unmoved keys are as slow as moved ones, so handoffs are not the cause.
The three deploys had 338, 168 and 394 fallbacks from a stream to root commits. Steal was 6 to 19 core-seconds, and no replica lowered its weight.

**Change history causes it.** Steady runs of 40 s at fe5156d6, alternately, on an idle machine:

| | Off | On | Off | On |
| --- | --- | --- | --- | --- |
| Write p99, ms | 81 | 150 | 80 | 108 |
| Fallbacks | 0 | 120 | 0 | 13 |

The mechanism is not traced. Records make each segment larger, and the archive's work may stall a stream writer. The history's earlier figure, 1 ms more p99, came from three replicas at 1,125 writes a second, and did not predict this load.
