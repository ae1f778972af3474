# Handoff on one core: the CPU is the limit, not the protocol

## Problem

In the simulator a 400-replica deploy had a p99 of 108 ms. The first rolling restart on 16 one-core
machines had a handoff p99 of 11.7 s, and healthy replicas were sealed. Those machines are slow: at 375
writes/s over HTTP a core was 60% busy, about half of it in the virtual network. A store request cost
about 1 ms in a fresh JVM, and the optimizing compiler used 43 s of CPU in the first minutes.

## Steps

16 one-core machines, 80,000 keys of full size, 6,000 writes/s over HTTP, one restart every 9 s, one run
each. The first two runs also loaded a page for each key's first write, so they overstate the gains.

| Build | Handoff p99, s | Bracketed, s | Seals without a fault |
| --- | ---: | ---: | --- |
| Fixed credits: 48 for a join, 256 for a drain | 11.7 | 18.7 | Several |
| Only the first-tier compiler | 4.7 | 12.0 | Several |
| Also: moves paced by timer lag, and proposals that back off | 3.9 | 3.8 | 2 |
| Also: requests go to the previous owner first, and `--warm-up` | 0.54 | 0.88 | 0 |

The last two changes were measured only together on those machines. `--warm-up` by itself, with 16 replicas on
one 32-core machine and three alternating runs, took the handoff p99 from 778 to 1,253 ms down to 183 to 238 ms.
The guess that only one-core replicas need it was wrong. It stays off by default only because of the start-up target.

## What each is for

- **Pacing.** Credits bound the keys in flight, not the rate, so a joiner took keys as fast as its puts
  returned and stopped answering pings. `MovePacer` lowers the rate when a 10 ms timer runs late. The
  cost is a slower drain when a successor is busy: 3 to 10 s, against 2 to 4 s at best.
- **Previous owner first.** A joiner received its whole share of requests at once, and read a head for
  each key only to forward the request. For 20 s after a join, requests now go to the key's previous
  owner, which forwards those that it has handed over.
- **Warm-up.** The spikes began when a replica became ready, before it had taken a key: about 2.3 s of
  compilation has to be paid under load, or before it. `--warm-up` pays it before, and raises the time
  to readiness from 2 to 2.6 s to 6 to 9 s. That conflicts with the start-up target, so it is a flag.
- **First-tier compiler on one core.** The launcher selects it when one CPU is available. It also cut
  the start from about 3.3 s to 2.4 s.

The default has since become a short warm-up; see [warm-up.md](../operations/warm-up.md).

## Pacing the drain

Successors paced their credits, but each for itself. With 27 or more of them, 5,000 keys left in about a second, the draining
core saturated, and writes waited behind the releases. With the Java client, peers also have no connections to each other
until a drain or a join opens hundreds at once.

To reproduce that on one shared machine, 199 replicas ran in one JVM, and one more ran on a core that a busy loop shared with it. It
held 5,000 keys and got 375 writes/s from the Java client, so every write is to a moving key.

| Build | Drain p99, ms | SIGTERM to exit, s | Slowest write in the join's first second, ms | Join p99, ms |
| --- | --- | --- | --- | --- |
| Short warm-up only | 1,631 | 2.9 | 237 | 252 |
| Also: drain over 3 s, proposals spread after a join, less lag tolerated in a join, forwards to the proposer | 190 (profiled) | 4.3 | 516 (profiled) | 445 (profiled) |
| Also: the client uses the previous owner, two runs | 201; 285 (profiled) | 4.0; 4.7 | 106; 146 | 316; 154 |

The second row's changes were measured only together. The drain's gain is clear. The join's figures are within the noise, except
that its first second no longer depends on opening a connection per request.

- **Even pace, not a window.** A bound on keys in flight would let one slow successor block the others.
- **16 keys per successor and turn.** In a large fleet that opens connections evenly, and in a small one all successors work in parallel.
- **Forward to the proposer.** A join that outlasted the 20 s of "previous owner first" paid a head read per request, about as much
  CPU as a takeover.
- **Still open.** With three to five successors, of which one has just started, a drain took up to 7 s.

## Exits within 5 s

Counts of held keys in the slow drains showed one cause: after 3 s, all remaining keys belonged to the successors that had just
started, whose pacers had fallen towards their minimum. Closing the server, the last commit and the seal took 0.2 s together.

Eleven replicas on one core each of a shared machine, 5,000 keys each at 5% of their size, three or four restarts a run. The handoff p99 is the larger
of the two series.

| Build | Longest exit, s | Handoff p99, ms |
| --- | --- | --- |
| `7fee4aa` | 4.2; 4.7 | 199; 200 |
| The same pacing on a later commit | 4.8 | 371 |
| Every drain gets 200 keys/s from each successor | 4.5; 4.1 | 561; 381 |
| **Only proposals that have waited 1 s get that rate** | 4.4; 4.9 | 222; 257 |

The noise is as large as the differences, so these runs show no shorter exit; the host took 7 s of CPU time from the last one. What the
rule adds is a bound: while a drain needs less than 200 keys/s from a successor, that successor's pacer delays it by about 1 s. Here it
needed 170 to 185, and among 16 replicas it needs 110. With 7 replicas it needs more than 200, and exits took up to 5.9 s before and 5.3 s with an
unconditional 300 keys/s, which raised the handoff p99 from 217 to 502 ms. A successor that is saturated still misses both targets: with the
optimizing compiler on one core, exits took up to 11.5 s.

The last two rows also let a late step of the holder catch up, by at most a factor of 3. Before, a timer that ran 15 ms late
stretched the 150 steps to 5.3 s (calculated). That is the presumed cause of the 5 to 7 s on one-core machines, and was tested only with a simulated clock.

## Wrong guesses

- That the store's round trips would decide the headline figure. They add up to about 220 ms.
- That a drain could refuse local requests once its keys had left. HTTP was still open for two more
  store round trips, and 133 requests were refused in one drain. `Replica.handOffKeys` now precedes
  closing the server, and the log is sealed last.

## Credits in groups

In a fleet of 400, two replicas exchange about 12 keys in a join or a drain. The pacer granted them a few at a time, and each grant then had its own
credit, offer and acknowledgement. A successor now grants up to 16 keys of one holder together, and repays the permits afterwards. In
`LargeFleetScenarioTest` that by itself raises the keys per credit message from 2.7 to over 7. The price is that one slow page read delays 15 other credits; no write waits for those.

With [shared connections](../membership/peer-transport.md) too, the bracketed handoff p99 of restarts at 400 replicas was 354 ms at 794bea1 and 385 ms at 4210b54, before any crash, against 737 ms at 96b6101 (one run each, on different machines).

## Hedging for a waiting write

The head put now [saves such a write](head-writes.md), so only a write that arrives during that put waits for the last two steps.

A write that arrives as a release is committed waits for that put, the head put, the successor's running commit and its next one. Only about one key in a hundred has such a write, so
sending the last three twice at once, and skipping the commit interval, costs almost nothing. Under heavy load every key has one, hence the limit of ten keys a second.

In a throwaway simulation of twelve drains, writes that arrived while no replica held their key took 60 ms at p50 and 114 ms at p90, against 104 and 150 ms (185 and 228 writes).
On 100 one-core machines, in one run each with six restarts, the p99 of `handoff` went from 224 to 207 ms. **The bracketed p99 did not move**: 255 and 258 ms, of about 450 writes each.
There the slowest writes come from the first seconds of a joiner on a slow core, judging by their times.

On one idle 32-core machine, `DURATION=30s benchmarks/failover.sh rolling-restart` ran alternately at the previous release and at a7c3233:

| Commit | Bracketed p99, ms | `handoff` p99, ms | Fleet p99, ms | Fleet p99.99, ms | Slowest write, ms | Head puts |
| --- | --- | --- | --- | --- | --- | --- |
| 7cf1018 | 177; 182; 183 | 168; 165; 169 | 146; 148; 146 | 222; 225; 214 | 257; 301; 257 | 41,579; 41,183; 41,656 |
| a7c3233 | 187; 154; 161 | 155; 152; 157 | 137; 136; 138 | 242; 205; 214 | 410; 277; 287 | 42,953; 42,598; 43,065 |

The p99 of `handoff` fell by 12 to 13 ms in every pair, and the cost during the deploy rose by 5%. The fleet's p99 fell by 9 ms too, so most of the gain is probably that of
[the hedge after a slow commit](../commit/commit-path.md#hedging-the-commit-after-a-slow-one); the two were not measured separately here.
The bracketed p99, of 223 to 304 writes, fell in two pairs. **The first run of a7c3233 was the worst of all six**: in one second the fleet's p99 was 187 ms and a write took 410 ms.
Its longest GC pause was 31 ms, and the cause was not isolated.

## Drains at 400 replicas

At a7c3233 the bracketed p99 of the same schedule was 737 ms, against 391 ms at 4210b54 on other machines. On 100 machines it was 274 ms before the schedule's crash, and 428 ms with it.
A regression is not excluded, since the two commits did not run on the same 400 machines. The new hedges add about two puts a second to a draining replica.

The counters of the eight draining machines, for the first three seconds after SIGTERM:

| TCP connections opened or accepted | Core busy | Slowest write in the fleet | SIGTERM to exit |
| --- | --- | --- | --- |
| 4; 4; 83 | 69 to 98% | Under 0.9 s | 5.2; 4.3; 4.7 s |
| 229; 299; 322 | 87 to 99% | Under 0.9 s | 5.3; 4.9; 5.5 s |
| 550; 550 | 88 to 100% | 1.5 s | 6.2; 6.5 s |

There are only 399 peers, so the last two also accepted connections. The probable cause is that Java clients follow the new view at once: successors that have no proposal yet then connect and forward, at the rate of the
writes and not at the drain's even pace.

Sending requests to the draining replica first, as after a join, would remove those connections. It was not built: by these counters it saves about 4,500 segments, and forwarding the writes of keys
that have already moved adds about 8,000. Even without new connections the core is nearly full, so on these machines a p99 of 300 ms probably needs a drain of more than 5 s, or less CPU for each key.
