# A stream writer on a busy thread

## Problem

The writer shares its replica's protocol thread. On a reference machine a packet costs 180 µs, so a group of 27 holders takes half of the writer's one core, beside a third for its own keys.
The simulated fleet of 100 had a p99 of 133 to 139 ms. A writer with two thirds of a core took its group of 22 to 170 to 650 ms, with constant fallbacks to roots.

## Options

Simulated: one group at 375 writes/s per replica on reference machines, seeds 1 to 3, p99 in ms of all writes. The seed draws the writer's machine.

| Option | Whole core | Two thirds of a core | Kept |
| --- | --- | --- | --- |
| 22 holders that send 4 ms before the tick | 124; 115; 108 | | |
| The writer adapts each holder's lead until 2% of its batches miss their put | 118; 110; 101 | | No: the next row gains as much |
| A lead of 8 ms, with the put at the last arrival | 120; 107; 103 | | |
| A lead of 0.4 intervals, without a measured round trip | 124; 111; 108 | 648; 264; 172 | Yes |
| The same with 26 holders | 139; 124; 103 | | |
| The same with 17 holders | 113; 103; 97 | | Groups are bounded by their messages: 18 to 22 busy holders |
| 22 holders; stream messages and the put's timer overtake queued tasks | 115; 111; 97 | 629; 220; 109 | Yes |
| **Also, holders leave a writer with a lasting backlog** (seeds 1, 2, 4) | 101; 111; 105 | 96; 114; 101 | Yes |
| For comparison, a writer whose whole process costs no CPU | 88; 113; 89 | | |

**A thread of its own was not built.** The last row bounds its gain on a second core. On one core it adds no CPU, and gives only the precedence that urgent messages already give, which does not save a saturated writer.
With up to two processors the protocol thread also reads the sockets, so the thread would need its own peer connections with their handshakes and relays, a store client, and the upload gate of rule 21.
It would not help against a collector's pause either. What it would still gain is the wait for one running event, or for a slice of up to 20 ms.

## The backlog

A replica samples its timers' lateness ten times a second, and is busy if 40% of the recent samples are over 4 ms late. With 8 ms the move came one 3 s period later, and a slow writer with a whole core kept its group at 115 ms.
A busy writer keeps serving. Its holders move only to a member that is not busy, so an overloaded fleet stays as it is, and they ask with a growing backoff.

My first version announced only the present backlog. A writer lost it with the first holders that left, the others stayed, and its stream was retained as the oldest while it refused all merges:
22 replicas ended with three streams. A writer therefore stays busy after its backlog, and a busy stream is the first to dissolve.

That time was five minutes at first, which [kept streams apart after a cold start](../../bugs/fixed/commit/cold-start-keeps-streams-apart.md). It now starts at 10 s, and doubles up to five minutes each time the backlog returns.
The cost is that a group can try a slow writer again. Simulated, 22 reference machines at 375 writes/s each for 120 s, seeds 1 to 3:

| Busy time | Moves of the group | Segments | Highest p99 of 10 s, ms | Median p99 of 10 s, ms |
| --- | --- | --- | --- | --- |
| Five minutes | 2; 2; 0 | 6,083; 6,065; 5,998 | 114; 111; 103 | 97; 108; 100 |
| **From 10 s, doubling** | 3; 4; 0 | 6,130; 6,145; 5,998 | 114; 111; 103 | 96; 108; 100 |

Not built: merges into a writer whose backlog has ended, with the five minutes kept. If the merged group saturated that writer, every other writer would refuse its holders for the rest of that time.

## Real processes

Three replicas on one core each, about 40% busy, with HTTP and Zipf keys at 3,000 writes/s, alternately: p99 95; 87; 90 ms before these changes, and 92; 96; 90 ms after them. So they neither gain nor cost anything
at that load. A saturated writer was measured only in the simulator.

### A thread of its own, measured

Two traced deploys of 16 replicas at 15,000 HTTP writes/s recorded every stall of a protocol thread over 8 ms. The table omits the writes that began during a stall of any writer, or up to 60 ms before it.
That bounds what a writer without those stalls would gain.

| Write p99 at the replicas, ms | Uniform, 126 s | Zipf, 66 s |
| --- | ---: | ---: |
| All writes | 87 | 87 |
| Without stalls outside the collector's pauses, which a thread would remove | 86 | 86 |
| Without all stalls | 84 | 85 |

**The thread would gain 1 ms, and stays unbuilt.**

## A fleet that is short of CPU

On 93 one-core machines that were 80% busy with 12% steal, each holder fell back to its root about once a second, and the steady p99 was 770 ms. The question was whether the fallbacks caused that.

Simulated: 24 replicas at 375 HTTP writes/s each, one seed, 20 s. Each core is slowed by a factor for 0.1 to 0.3 s, about a tenth of the time. Each cell has the fallbacks, and the median p99 of 100 ms periods in ms.

| Option | 70% busy, factor 4 | 82% busy, factor 3 | 84% busy, factor 8 |
| --- | --- | --- | --- |
| **As it is** | 262; 376 | 242; 435 | 203; 855 |
| The fallback's timeout grows with the stream's recent latency, by up to 600 ms | 45; 385 | 0; 455 | 11; 969 |
| A busy writer has 2 ms for each holder in its interval | 283; 372 | 231; 432 | 185; 908 |
| The same with 4 ms | 211; 371 | 253; 439 | 188; 867 |

Neither was kept. Without fallbacks the fleet sends 5 to 20% fewer puts, and is no faster, so in the simulator they are a symptom. With a second core on each machine, the real fleet had 461 fallbacks in place of 19,350.

## Where the fallbacks come from

Runs on 100 and 400 machines had counted 714 and 6,651 fallbacks, which looked like a steady churn. A later run of 32 replicas on such machines logged them for each second.

| Period | Fallbacks | Grants |
| --- | ---: | ---: |
| Before the measured period: the start, the first write to every key and the warm-up | 688 | 123 |
| 143 s with seven restarts, a kill and a pause | 24 | 11 |
| The two seconds after the loss of a third | 39 | 12 |
| The rest, with further kills | 0 | 20 |

That is 23 fallbacks for each replica, against 17 in the run of 400. In the steady period each replica had 0.001 a second, and the slowest 1% of the writes spent 0.2 ms on roots. The two writers' machines had 6% of steal, against a mean of 18%.
**So the churn is no steady cost at that size**, and nothing was changed. It was not measured by period at 400.

The stream's part of that steady tail was the way between holder and writer, 31 ms against a typical 4, and the put took 43 ms for a typical write against 30 for a small object.
Segments are large because each [repeats the batches in flight](segment-size.md), which rule 14 requires.

## A writer without writes of its own

A segment is put only within 500 ms of a request that showed the writer's log open. Without its own batches the writer read its root when that time had passed, and the group waited. An upload now renews the confirmation after 400 ms.
Simulated, four replicas with one key at 400 writes/s: 36 to 39 of 1,000 slots started over 12 ms late before, and at most one afterwards. The write p99 fell from 82 to 84 ms to 80 to 82, for 0.5 more GETs a second.
