# Handoff latency on one-core machines

## Problem

At dea4730, 100 machines had a handoff p99 of 1.34 and 1.29 times the steady p99. Every write over 0.75 s fell in a join's first second.

That second was as hot with 23 peers as with 99, so the peers were not its main cause. In profiles of four joiners the JVM used 68% of the core in it, of which 29 points were the
event loop and most of the rest the compiler. The warm-up moves about six keys without pages, and a method is compiled after 32 calls, so the first batch of 32 keys
was interpreted and compiled at once. The page classes were not in the class archive.

## On 24 machines

Eight restarts, one run a row, steady p99 143 to 146 ms. The first row had other machines. Changes within a row were not measured separately.

| Build | `handoff` p99 | Blocked p99 | Slowest | First second: median core |
| --- | --- | --- | --- | --- |
| 4a442b3 | 198 ms | 334 ms | 1,450 ms | 88% |
| The joiner asks one member at a time; batches of 4 | 183 ms | 256 ms | 561 ms | 78% |
| Batches of 8; a slow start; a fuller archive; no longer commit interval (8879fdb) | 167 ms | 213 ms | 451 ms | 51% |

A joiner with a third of its keys had few writes per put, so it doubled its commit interval to save cost. Its median was then 98 ms, and is now 81.

## On 100 machines

36 restarts, one run a row. The first row had other machines than the rest.

| Build | Style | Bracketed p99; ratio | Blocked p50; p90 | Slowest | Longest start |
| --- | --- | --- | --- | --- | --- |
| That, and a time limit for the warm-up | Restart | 201 ms; 1.34 | | 0.57 s | 5.8 s |
| First attempts avoid a draining replica; at most 15% young generation | Restart | 202 ms; 1.32 | 112; 178 ms | 0.62 s | 5.9 s |
| | Replace | 207 ms; 1.36 | 109; 174 ms | 1.19 s | 5.6 s |
| A hedged release; the next commit waits for the head put; a fixed young generation | Restart | 205 ms; 1.37 | 100; 165 ms | 0.96 s | 8.2 s |
| The same; the host took a machine away during the deploy | Replace | 299 ms; 1.97 | | 1.79 s | 6.5 s |
| **Young generation as before; clients go straight to a joiner; a pace of 50%** | Restart | 176 ms; 1.18 | 95; 162 ms | 1.39 s | 6.3 s |
| | Replace | 178 ms; 1.21 | 93; 153 ms | 1.12 s | 5.7 s |

- **A draining replica forwarded every key that it had handed off**, and passed 80% busy near its deadline. With successors first, the p99 of writes within 1 s of a drain's move fell from 219 to 190 ms.
- **A joiner got all its requests as forwards**, which kept it at 60% even when few keys moved. A pace of 50% alone had [given 1.31](transfer-scheduler.md#on-100-machines).
  Direct requests alone were not measured. Together they cost time: a join takes about two minutes, and most drains end at their deadline.
- **The young generation** grew to 300 MB, whose collection took up to 184 ms. A fixed 15% halved the number of collections, but lengthened them, and was removed.

The first run ended with a kill (first-second p99 0.62 s) and the loss of a third (10.4 s). Its two-core emulators were saturated in the latter. No write failed.

## A deploy that outruns its joins

`simulate --deploy 16 --restarts 16` failed 125 and 3,831 writes for seeds 1 and 3 at 8879fdb. Once half of the members were joining, they took that for a cold start,
became joined without their keys, and read a head for most requests. Joiners now count as running, and a route is at worst a key's third member, which bounds the load of the few joined ones.
Five seeds then failed no write. At a pace of 50%, seeds 1 and 3 fail none, with slowest writes of 1.9 and 1.7 s and exits of up to 16.7 s.

## Why not succession

Succession removes a restart's exchange with every peer. No cause above depends on their number: 24 machines missed as 100 did, and a joiner now asks one member at a time.
`simulate --deploy 400 --seed 1 --restarts 4` at 8879fdb has a `handoff` p99 of 154 ms against a steady 140, and a slowest write of 264 ms.
The simulator has been optimistic at 100, and **400 machines are not measured**.

## Wrong guesses

- That the quick deploy failed because a few joined members got all requests, or because busy holders stopped proposing. Neither change helped alone; a table of each replica's state showed the cause.
- That the simulator would show the hedged release's gain. It showed none, and machines showed 12 ms.
- A lower priority for the compiler shortened starts by about a tenth, and was not kept.

## Open

- The slowest write misses 0.75 s. With about 20 simultaneous joins, a new joiner passes on more requests for earlier ones, and one slow machine was again saturated in its first second.
- Only Java clients go straight to a joiner. HTTP requests still pass through the route.
- An embedded replica has no warm-up. Its join starts slowly like any other, which was not measured without the warm-up.
