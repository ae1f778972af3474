# The write p99 doubled for periods of seconds

With 16 replicas, 15,000 HTTP writes a second and default settings, the handoff p99 at 80cabaaf is 168, 154 and 164 ms. A single run had given 101 ms [after the work on deploys](../../../decisions/ownership/deploy-tail.md), without change history.

The p99 of each second alternates between about 90 ms and 150 to 220 ms. Two of six runs had that before any fault, and unmoved keys are as slow as moved ones, so handoffs are not the cause.
The three deploys had 338, 168 and 394 fallbacks from a stream to root commits. Steal was 6 to 19 core-seconds, and no replica lowered its weight.

**Change history causes it.** Steady runs of 40 s at fe5156d6, alternately, on an idle machine:

| | Off | On | Off | On |
| --- | --- | --- | --- | --- |
| Write p99, ms | 81 | 150 | 80 | 108 |
| Fallbacks | 0 | 120 | 0 | 13 |

The history's earlier figure, 1 ms more p99, came from three replicas at 1,125 writes a second, and did not predict this load.

## Cause

A writer started no put while over 96 KB were unconfirmed. With its change record, a usage event takes 200 bytes of a batch. Four real replicas with one stream of 8,000 writes/s had segments of 77 KB on average, and 11 to 17% of them were over the limit.

Above the limit, no later put can overtake a slow one. The batches that collect meanwhile can exceed the limit by themselves, so the stream stays at one put in flight. A write then waits for two whole puts, and falls back to a root after 150 ms.
The archive's work and the collector were wrong guesses.

The simulated deploy missed it, because its counters take 135 bytes for each write.

## Fix

The limit is now a rate: a put waits one interval for each 192 KB that it repeats. A slow put is always overtaken, and the upload stays bounded. On a saturated link `SegmentPacer` limits the puts in flight, as before.

Simulated, one seed; p50 and p99 in ms. The first column has all limits scaled by 0.65, to match real records.

| Limit | 16 replicas at 1,100 writes/s each | One log at 20,000 writes/s | At 40,000 |
| --- | --- | --- | --- |
| No put above 96 KB | 58; 139 | 79; 146 | 106; 200 |
| 96 KB for each interval | 52; 85 | | |
| **192 KB for each interval** | 50; 79 | 58; 84 | 82; 118 |
| None | 50; 79 | 57; 84 | 78; 107 |

Without a limit, a busy log would upload each batch about five times.

Test: `StreamFleetTest.overlapsPutsOfLargeSegments`.
