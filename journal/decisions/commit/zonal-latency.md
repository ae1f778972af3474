# The latency of zonal commits

## Problem

The target is a write p99 of 25 ms, and 40 ms with a bucket lost, for $0.20 per million writes. Any regional request that more than about 0.3% of the writes wait for breaks it.

## The floor

A write waits for its holder's next send, for the send's lead before the tick, and for the first confirmation among its slot and the later ones. Sampled from the `s3-express` model, with one bucket in the writer's zone and no CPU time, in ms:

| Interval; lead; markers | p50 | p99 | |
| --- | --- | --- | --- |
| **5; 2; read 3 ms after the second acceptance** | 13.6 | 20.4 | |
| 5; 2; read at once | 13.5 | 19.7 | Not built: about 300 more requests a second on each writer |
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
