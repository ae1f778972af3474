# CPU time in the simulator

Run times are from a 32-core AMD EPYC that eight other builds shared (load average 10 to 46), so they vary by about a factor of two.
Each simulated figure is one run of seed 1.

## Problem

Events took no time, and the Java client did not run. So no simulated replica could be overloaded, and each loop of [scale.md](../../measurements/scale.md) cost a run on hundreds of
machines. The simulated deploy had a p99 of 109 ms where real ones had 290 to 737 ms. Random seeds had at most nine replicas and never reached the large-fleet rules.

## The model

A process with a machine runs in turns, like the event loop: it reads the inputs that have arrived for up to 100 ms, and then runs tasks for up to 20 ms. Its clock runs
ahead of the world's by the work done, and outputs leave at that time. Timer lag, which `MovePacer` uses, follows without a model of its own. Costs are counted per packet,
connection, request, message item and store request. Measuring the host's real CPU time was rejected on paper: a seed would not replay, and most of the real cost is in the kernel and the tunnels.

## Calibration

The real figures at 100 replicas are of c3e1efa, with 63 restarts 6 s apart. Those at 400, and those after faults, are from [scale.md](../../measurements/scale.md) and [performance.md](../../measurements/releases-0.1-and-0.2.md).
The simulated protocol is that of 1f1aecb, whose handoff is c3e1efa's.

| Figure | 100, real | 100, simulated | 400, real | 400, simulated |
| --- | --- | --- | --- | --- |
| Restarts | 63 | 32 | 8 | 8 |
| Steady p50; p99, ms | 72; 150 | 68; 140 | 76; 177 | 69; 139 |
| Steady, % busy | 31 | 28 | 43 | 30 |
| Handoff p99, ms | 217 to 234 | 187 | 295 | 194 |
| Bracketed p99, ms | 290 | 228 | 391 to 737 | 784 |
| The same for drains; joins | 301; 272 | 199; 246 | | 1,150; 263 |
| Slowest write, s | 2.1 to 2.9 | 1.9 | 1.5 | 1.6 |
| Writes over 300 ms; over 1 s, per restart | 55; 4.0 | 17; 1.8 | | 166; 45 |
| SIGTERM to exit, median; max, s | 4.0; 5.5 | 3.7; 4.1 | 5.3; 6.5 | 4.0; 6.0 |
| Drain, % busy in seconds 0, 1, 2 | 82, 59, 60 | 64, 54, 50 | 69 to 100 | 98, 82, 69 |
| Join, % busy in seconds 0, 1, 2, 7, 10 | 84, 73, 46, 71, 67 | 69, 66, 47, 78, 76 | | 46, 80, 60, 85, 89 |
| Join to 95% of the keys, s | 19 to 20 | 16.8 | | 16.9 |
| First-second p99 after a crash; a pause; a third, s | A third: 3.9 | 0.38; 1.5; 4.0 | 0.65; 1.6; 6.3 | See below |

All are within a factor of two, except the counts of slow writes at 100 replicas, which are 3.2 and 2.2 times too low. The model has no CPU steal and no garbage collection.

| Packet; connection; wake-up; item, µs | Bracketed p99 at 100; 400, ms | Longest exit at 100; 400, s |
| --- | --- | --- |
| 300; 2,500; 0; 25 | 325; 5,054 | 6.0; 10.1 |
| 230; 1,800; 150; 25 | 242; 2,191 | 5.1; 9.2 |
| **180; 1,500; 200; 25** | 228; 784 | 4.1; 6.0 |

The first row had 16 and 4 restarts. It fitted 100 replicas best and collapsed at 400, so a saturated core must pay less for a packet than an idle one; hence the wake-up cost.
**A drain at 400 replicas is at the edge of saturation:** a quarter more for packets triples its p99. Use that figure to compare designs on equal seeds, not as a prediction.
The faults at 400 replicas ran to the end only with the second row: 0.37, 1.6 and 5.0 s. With the third, a 12 GB heap ran out after the loss of a third.

## An overload loop

"The client tripled its messages": 40 replicas, of which each gets 100 writes/s on a quarter of a core, and for 2 s a thirtieth. Median latency in ms, for three seeds:

| Client | During the 2 s | The next 2 s | Seconds 6 to 8 afterwards |
| --- | --- | --- | --- |
| Bypasses at most 1% of the replicas, or two | 1,256 to 1,358 | 100 to 109 | 98 to 106 |
| Bypasses every silent replica | 3,682 to 4,124 | 5,578 to 10,043 | 16,433 to the timeout of 20 s |

`OverloadScenarioTest` has it, with the second row as a mutant. The scenario's first parameters were found with the first row of costs, and had to be raised with the final ones.
With that first row, removing the three limits on probes also kept 100 replicas at 90 to 100% busy, with twice the peer messages, where the median otherwise fell to 54 to 65%. That has no test.

## Speed

| Change | Effect |
| --- | --- |
| None | 140 s for 100 replicas and 4 restarts |
| Scan the held keys 50 times less often (40% of the profile), huge pages, and no store latency in the preload | 91 s. The rest is a flat profile of cache misses |
| Start turns on whole milliseconds, and run those of one millisecond on 8 threads | At 400 replicas, from 6.3 to 3.1 s for each simulated second. No gain at 40. The digest does not depend on the threads |
| A bucketed event queue; preloading in the order of the head names | No gain above the noise; the queue fell from 20% of the preload's profile at 400 replicas to 9% at 200 |

A preload without store latency ran in one instant at 400 replicas, which the livelock check refuses, so it was dropped. The preload still takes 100 s there, and the main thread about 60% of the time.
Eight restarts at 400 replicas took 551 s, and four under new names 180 s. Concentrating the load of the replicas that do not restart on a few keys would save most of the preload. It was not built,
since a crash needs all keys, and the commits would no longer have their real contents.

## What random seeds found

| Finding | Outcome |
| --- | --- |
| A client never repeated a ping. If an overloaded replica had acknowledged it and then lost power, the connection stayed open, and a restart at that address was unreachable | Fixed; `reconnectsWhenOverloadedReplicaLosesPowerAndRestarts` |
| A fenced replica was still not ready after 15 s, in 5 of 1,500 seeds | The documented wait for a mass recovery, whose lost offers are repeated after 12 s. The check now waits for its end |
| A client retries `too_many_keys` until its timeout, and the last attempt can turn the error into a timeout or `unknown` | No wrong result. Seeds with a key limit do not use the client |

The seeds that led to the first finding were themselves errors of the connection model, which twice acknowledged frames that the real transport would not have. The bug is the case that remained, and a script reproduced it.
