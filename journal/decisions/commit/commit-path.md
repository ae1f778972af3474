# Commit interval, hedging, spill size, head buffer and checkpoint period

## Problem

Each of these settings trades latency or heap against store requests, and the cost target ($0.40 per
million writes) is a steady-state figure. A benchmark of a minute sees no checkpoint at all, and the
machine was too busy for differences of 5 ms.

## Method

`orgledger model` runs the production engine and the ledger in simulated time on the `s3-standard`
latencies: one replica, 5,000 keys, 375 writes/s, 45 minutes of warm-up and 30 measured (3 hours and 1
hour for the 2-hour period). It has no CPU time, and its keys start empty. One setting changes per row;
one seed each, with 675,000 measured writes.

| Setting | p50 ms | p99 ms | p99.99 ms | $ per million | Log MB |
| --- | ---: | ---: | ---: | ---: | ---: |
| Defaults: 50 ms, 10% hedged, 32 KB spill, 16 KB buffer, 30 min | 62 | 136 | 195 | 0.329 | 14 |
| Commit interval 0 | 55 | 135 | 202 | 0.455 | 15 |
| Commit interval 100 ms | 87 | 170 | 228 | 0.198 | 15 |
| No hedging | 62 | 148 | 269 | 0.301 | 15 |
| 25% hedged | 62 | 131 | 181 | 0.370 | 13 |
| Spill at 8 KB | 60 | 133 | 197 | 0.366 | 13 |
| Spill at 128 KB | 70 | 152 | 222 | 0.308 | 15 |
| Head buffer 2 KB | 62 | 136 | 204 | 0.365 | 15 |
| Checkpoint period 5 min | 62 | 137 | 197 | 0.508 | 3 |
| Checkpoint period 2 h | 62 | 136 | 192 | 0.306 | 52 |

## Choice

The defaults. They leave about 10% under both the p99 and the cost target, and each neighbor gives up
most of one margin for a small gain on the other. Hedging is the best buy: 12 ms of p99 and 74 ms of
p99.99 for 9% more cost. After 2 hours of warm-up, when head buffers have begun to fill, the cost was
$0.340.

At 150 writes/s and 2,000 keys, a replica's share at 1,000 replicas, the interval stretches by itself:
p99 167 ms and $0.439.

## Wrong guesses

- The plan hedged at a fixed 60 ms. The delay now follows the observed 90th percentile, so that it fits
  any store and cannot double the load of a slow one.
- Takeovers first borrowed the root's hedge delay. A burst of them queues in the replica, every put
  looked slow, and 10,000 new keys cost 19,705 head puts. Head puts now have their own estimate, and at
  most 32 are hedged at a time.
- A token bucket for commits would have met the cost at every load, but would have held a single
  sequential client to 6 writes a second (calculated). The interval stretches only when puts carry at
  least 4 writes.
- The checkpointer summed all keys' log sizes ten times a second. With 5,000 keys that scan was visible
  in a one-core profile. The sum is now kept incrementally.

## Reads that load pages

With full-size keys the owner read p99 was 158 ms, against 137 ms for writes: 1,793 reads made 1,090 page GETs, and
each read asked for its confirmation only afterwards. Small keys had hidden this. Rule 7 needs a request that began
after the read arrived, so the confirmation now starts with the first page miss. Three runs gave 137, 138 and 138 ms;
the old figure is from one run on another machine of the same type.

## Hedging the commit after a slow one

On one-core virtual machines the steady p99 was 159 to 163 ms, against 136 ms on one machine. A commit took only 3 ms longer there (42 ms on average); the rest is the
client's path and the tails of both. The cost had 20% of margin, so the question was which requests buy the most p99.

A write in the tail waits for two slow puts in a row. A throwaway Monte Carlo model of the commit loop compared the policies:

| Policy | p99 ms | p99.99 ms | Root puts a second |
| --- | ---: | ---: | ---: |
| Hedge after 64 ms | 137 | 193 | 20.5 |
| Hedge after 50 ms | 130 | 181 | 23.0 |
| Hedge after 64 ms, less twice the time by which the previous put overran the interval | 130 | 174 | 22.3 |
| An interval of 45 ms | 136 | 193 | 22.0 |

The third is the best buy, but in that form every put of an overloaded replica would be sent twice. The rule that was built is its coarse version: the put after one of the slowest tenth is
sent twice at once, which bounds the extra puts at 10%. In `orgledger model` it took the p99 from 136 to 130 ms and the p99.99 from 194 to 180 ms, and the cost from $0.340 to $0.368.
On 100 machines the p99 through six restarts went from 163 ms in two runs to 157 ms in one.

On one idle 32-core machine, `benchmarks/failover.sh steady` ran alternately at the previous release and at a7c3233. The commits also differ in changes outside the commit path.

| Commit | p50 ms | p99 ms | p99.99 ms | Log puts in 30 s | $ per million, without checkpoints | Replica CPU per write, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 7cf1018 | 65; 65; 66 | 137; 138; 139 | 189; 195; 203 | 10,455; 10,434; 10,415 | 0.296; 0.293; 0.293 | 546; 528; 629 |
| a7c3233 | 64; 65; 64 | 132; 132; 131 | 173; 178; 177 | 11,446; 11,423; 11,439 | 0.323; 0.320; 0.321 | 577; 610; 577 |

By the medians that is 6 ms of p99 and 17 ms of p99.99 for 9.6% more cost; the model had predicted 6 ms, 14 ms and 8%. The CPU ranges overlap.

At 1,000 replicas puts rarely overrun their longer interval. Stretching that to 14 writes a put instead of 16 took the modelled p99 from 167 to 162 ms, and the cost from $0.439 to $0.470; this run had both changes.

Two simultaneous conditional puts may both be answered with 409 by S3, which is retried after 5 to 10 ms. How often that happens there was not measured.
