# The latency of zonal commits

## Problem

The target is a write p99 of 25 ms, and 40 ms with a bucket lost, for $0.20 per million writes. Any regional request that more than about 0.3% of the writes wait for breaks it.

## The floor

A write waits for its holder's next send, for the send's lead before the tick, and for the first confirmation among its slot and the later ones. Sampled from the `s3-express` model, with one bucket in the writer's zone and no CPU time, in ms:

| Interval; lead; markers | p50 | p99 | |
| --- | --- | --- | --- |
| 5; 2; read 3 ms after the second acceptance | 13.6 | 20.4 | |
| 5; 2; read at once | 13.5 | 19.7 | Built later; see [the timing of a slot](#the-timing-of-a-slot) |
| 5; 1; after 3 ms | 12.6 | 19.4 | Not built: the hop to the writer has a p99 of 1.1 to 2.5 ms, and a missed tick costs 5 |
| 4; 1; after 3 ms | 12.1 | 18.2 | Not built: $0.03 more at 6,000 writes/s in a stream |
| 5; 2; the writer's own bucket lost | 18.4 | 25.6 | |
| 5; 2; puts of 20/50 ms | 29.8 | 40.7 | Measured once, with two replicas on four shared cores: 32.1 and 51.2 |

## Measurements

16 replicas with two processors each on 32 cores, one stream, 6,000 writes/s to 24,000 keys with 1,000 ids each. One run of each, of 20 to 25 s, before the interval followed the CPU load.

| Case | Warm-up | p50 | p99 | Read p99 | $ per million |
| --- | --- | --- | --- | --- | --- |
| Events, Java client | 50 s | 15.9 | 23.2 | 23.3 | 0.142 |
| Events, HTTP | 15 s | 17.3 | 27.8 | 27.5 | 0.143 |
| The same, with the emulators' data in memory | 15 s | 17.7 | 27.1 | 27.8 | 0.144 |
| Debits, HTTP | 15 s | 16.4 | 25.9 | 26.4 | 0.855 |
| The writer's bucket lost, HTTP; p99 from the fault on | 15 s | 21.6 | 31.1 | 31.0 | 0.114 |
| The writer's zone lost, Java client | 15 s | | Slowest write 3.8 s | | |

The first three HTTP runs miss 25 ms. Their replicas used 0.9 to 1.3 ms of CPU for each write against 0.34 in the first row, and the host withheld 72 to 269 CPU-seconds against 11. The compiler is still at work after 15 s, but no run separates these causes from the forward.
The debit run had seven streams instead of one. The likely cause is that writers which were busy in the cold start refuse holders for five minutes ([busy-writer.md](busy-writer.md)); I did not trace it.

The stages of a write inside the replicas, from temporary timestamps, as the mean of the slowest 2% in ms:

| Run | Wait for the send | To the writer | Wait for the tick | Quorum | Back | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Java client | 4.0 | 0.4 | 1.5 | 15.2 | 0.6 | 21.8 |
| HTTP | 3.7 | 2.0 | 2.4 | 18.6 | 1.0 | 27.7 |

In the HTTP run, 56% of the slowest 1% fell into three windows of 100 ms, and its longest collector pause was 31 ms. The client run's was 9 ms, and it is within 1.2 ms of the floor inside the replicas.
**The writer therefore got no thread of its own**, which could gain at most that.

## The timing of a slot

With the change history, HTTP missed 25 ms by about 1 ms in a typical second. One fleet of 16 replicas ran seven timings in turn, one second each, for 42 s. Six seconds of each are few, so differences below 0.5 ms mean little.

| Timing | Mean p50 | Median p99 | Kept |
| --- | --- | --- | --- |
| As before | 17.1 | 25.5 | |
| A lead of 1 ms | 16.4 | 25.7 | No: missed ticks cancel the gain |
| Each write is sent at once | 15.6 | 24.3 | No: twice the messages at the writer |
| A busy holder without a batch sends an empty append, so the put starts with the last append | 16.3 | 24.8 | |
| A marker is read at each acceptance | 17.1 | 24.2 | |
| **Both** | 15.9 | 23.1 | Yes |
| A second send 0.6 ms before the tick, and those marker reads | 15.9 | 23.2 | No: more messages for the same gain |

Empty appends add 7 to 10% to the peer messages, and the marker reads rise from 130 to 410 a second. Neither was measured on a writer without spare CPU.
The simulator shows no gain from empty appends, presumably because the slowest of its 16 hops takes the whole lead.
A holder below one write per tick sends no empty appends: it would multiply its messages. Sending one only after a tick with a batch would let the put start before the other holders' batches.

[Performance](../../../docs/performance.md#zonal-buckets) has the table with both changes. It is from a build that selects the timing at run time, and from consecutive runs of `bench --replica-url` against one `orgledger cluster --zonal`. All totals were exact.

## The misses

**Debits through HTTP: 28.7 ms,** and 29.2 ms in a run before these changes. The median second has 24 ms. In both runs, two stalls of 40 to 60 ms in the commits held most of the slow writes. No collector pause exceeded 17 ms, and the host withheld 81 and 97 CPU-seconds.
The emulators also share one disk. I did not separate these causes. The seven streams of the first debit run did not recur.

**Handoff: 38.1 ms** in 15 restarts with 2,780 bracketed writes, while all writes had 31.2 ms. With 80,000 keys, heaps of 512 MB and the earlier timing, it was 59 ms, with 418 collector pauses in 70 s.
I took that for page misses, but there was one page GET for each move. What remains:

- A process under 30 s old has collector pauses of 34 ms at the median, against 11 ms later, and runs cold code. Every joiner is one, so handoffs meet it more often than other writes do.
- A change of the stream writer sends all its holders through a regional put and a read, which delays about 250 writes. It happened once in that run, and five times in the other. A root that names both attachments would avoid it, but changes rules 13 to 16, and was not built.

**The loss of a zone on 100 separate machines: 7.6 s,** with the earlier timing. The 34 seals took 1.9 to 5.0 s. Every sealer reads all segments of its log's stream since the last root, and the zonal reads totalled 670 MB; the two remaining emulators were 95% busy.
One scan for all logs of a stream would divide that by the size of a group, and was not built. The median write then stayed near 95 ms for 25 s, with the busiest machines at 70 to 90%. Two causes are likely, and neither is confirmed:

- The interval follows the process's CPU load, which omits the kernel's work on packets. In a run with one-core machines, that was over half of their load.
- `SegmentPacer` takes only a latency above 100 ms for a queue, in either tier. With 25 ms, a simulated saturated writer had a p99 of 119 ms against 207, but one with spare CPU gained nothing, and its slowest write after the loss of a zone rose from 4.6 to 6.5 s. That is one seed, so the threshold is unchanged.

Simulated at 399 replicas with 500 keys each and `--cpu-scale 0.1`, the slowest write takes 3.7 s. That fleet costs $0.137 per million writes at 150,000 writes/s, plus $0.011 for the history and $0.028 for checkpoints.

## Regional requests on the path

**Pages.** A benchmark of minutes has no checkpoints, and so shows no page reads. In two simulated days of the cost model, the first event of each quarter hour missed a leaf. It reads the meter, then the block entry, and then writes the meter.
Only the latest read was remembered, so that write looked up the meter's name of format 1, which is absent and always reaches the tree. Those leaves also displaced id filters. All reads of a run are now remembered.

| Meters on each key, 512 MB heap | Page misses per 100 writes | Cost of the keys, $ per million writes |
| --- | --- | --- |
| 1 | 0.69 to 0.02 | 0.031 to 0.028 |
| 5 | 7.0 to 0.04 | 0.063 to 0.035 |
| 20 | 26.9 to 0.22 | 0.154 to 0.047 |

I first took it for a lack of cache, since a heap of 2 GB hid it. Filters that exceed the cache still cost GETs ([the bill](../store/cost.md)), so a replica with 940 writes/s needs a larger heap for this target.

**Reads and duplicates** waited for a regional GET of the root whenever a tick had no write, which is 15% of the ticks at 375 writes/s. In a zonal stream they now send an empty batch.
That costs at most one slot for each tick, and $3.40 instead of $0.40 per million reads that share it with nothing.

**Low load.** A log attaches from about 3 writes/s, and leaves after 2 s without a batch. I tried to keep a zonal log attached for a minute after any write, with a root and a slot each second.
Rare writes were then zonal too, but 8 of 300 seeds still had segments two minutes after their load, which the garbage check forbids. It was removed, so a replica below that load has the regional latency.

## The interval

A fixed 5 ms saturates a writer on one slow core. The interval now scales with the process's busy fraction, twice a second, between 5 and 20 ms. Simulated: 18 replicas in three zones, one seed, in ms.

| Target load | Reference core: p99; slowest write after a zone's loss | Twice as fast |
| --- | --- | --- |
| None, 5 ms | 42; 6,815 | 31; 5,890 |
| 0.9 | 49; 6,774 | 31; 5,890 |
| 0.75 | 45; 6,979 | 31; 5,775 |
| **0.6** | 44; 5,943 | 32; 4,685 |

It gains nothing in that steady p99, where the writers stayed just below saturation. It leaves CPU for a failover, and more than halves the cost on the slow core. With another seed, 5,000 keys on each replica and no warm-up, the fixed interval had a p99 of 82 ms.

A stream serves one `--zone`, so a small fleet has three streams: 18 replicas at 6,750 writes/s cost $0.33. The benchmark's replicas have no `--zone`, and their one stream stands for a full group of a large fleet.
