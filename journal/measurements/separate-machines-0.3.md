# Release 0.3.0 on separate machines

## Questions, written before the runs

One machine with 32 cores cannot give each of 100 replicas a core at 375 writes/s, and has no network between them. The simulator has a model of both, but no JIT compiler, collector, TLS or kernel.
The commit stream, change history, weights and relays have never run on separate machines.

| Question | Why one machine cannot answer it | Smallest fleet |
| --- | --- | --- |
| 1. Does a one-core stream writer carry a full stream over a network, through a deploy and its own failure? | On one machine a writer borrows idle cores | 100 replicas, which fill several streams |
| 2. Do HTTP and Zipf keys stay within 1.25 times the p99 of the Java client with uniform keys? | 80 replicas on one machine did not show the overload that 100 machines showed | The same 100 |
| 3. What does the zonal tier give over a network, also when a zone is lost? | Loopback has no delay, and a lost zone is only a stopped process | About 30 two-core replicas in three zones |
| 4. Does the first table of targets hold at the reference scale? | The hottest key's load and the fan-out of a takeover grow with the fleet | 400 replicas, after 1 and 2 are answered |
| 5. Do connections, gossip and streams stay bounded at 1,000 replicas? | 1,000 JVMs do not fit | Four replicas on a machine, briefly |

A sixth question came from the run for question 2, in which the median core was 80% busy and the JVM had less than a third of that. **6. Is that overload the product's, or the cost of these machines' user-space network?**
100 two-core machines answer it, with each replica pinned to one core. The same machines serve for question 3.

That run showed that the network caused it. Questions 4 and 5 therefore use two-core machines too, with each replica pinned to one core.

Two more questions followed run E. **7. Where do a write and a failover wait on a real network, with cores that the host withholds?** One machine has neither.
48 replicas with the reference scale's hottest key answer it, and show whether two replicas can share a four-core machine, which starts a large fleet sooner.
**8. Do the fixes for E's causes hold at the reference scale?** Hot keys, a joiner's connections and the takeover of a third all grow with the fleet, so that needs 400 replicas, once.
That run could not be measured, so the same question went to 100 replicas, the largest fleet that was still available.

## Method

Each figure is from one run of `benchmarks/fleet.sh`; A to E had default settings, a 512 MB heap, `s3-standard`, a day's request ids, and 375 writes/s and 5,000 keys for each replica. Release 0.2.0 did not run on these machines.
Their traffic passes through user-space tunnels, which use the machine's cores and add a round trip of at least 2 ms. Processors differ by up to a factor of two, and the host took up to half of a machine's time.

Before them, 100 replica processes ran on one machine (81972bed; HTTP, Zipf, 5,000 writes/s, 9 restarts): write p99 94 ms, handoff p99 219 ms, no seal and no fallback.

| Run | Commit | Replicas and their machines | Load | Keys | Emulators; generators |
| --- | --- | --- | --- | --- | --- |
| A | a5f17070 | 100 with one core | Java client, uniform | Full size | 13; 9 |
| B | a5f17070 | 93 with one core; seven missed the start | HTTP, Zipf, at the rate of 100 | Full size | 13; 9 |
| C | 3b5c6555 | 100 pinned to one of two cores | HTTP, Zipf | Full size | 13; 9 |
| D | The same | 100 with two cores, in three zones, with zonal buckets | Java client, uniform | Full size | 13 and 3; 9 |
| E | 9bc9d442 | 400 pinned to one of two cores | HTTP, Zipf, 150,000 writes/s | 2 million, at 5% of the size | 32; 26 |

## Results

Times in ms. The targets are those of the reference scale.

| Figure | Target | A | B | C | E |
| --- | --- | --- | --- | --- | --- |
| Wrong totals after SIGKILL of all replicas | 0 | 0 | 0; 4,396 keys checked as a range | 0 | 0 |
| Failed writes | 0 | 0 | **22,616** | 0 | 0 of 43.6 million |
| p50; p99 before the first fault | ; 110 | 69; 183 | 154; 770 | 71; 128 | 86; 340 |
| Restarts | 30 | 33 | 7 | 8 | 32 |
| Write p99 in the deploy | 110 | 138 | | 144 | 385 |
| **Handoff p99** in the deploy | 130 | 216 | | 170 | 4,915 |
| Of drains; of joins, bracketed | | 145; 180 | 1,458; 5,014 | 153; 133 | 399; 475 |
| Moves in that period without a restart as their cause | 0 | 72,351 | | 12 | 65,949 |
| Slowest write in the deploy | 750 | 934 | | 2,015 | 5,898 |
| Refused attempts in the deploy | 0 | 0 | | 0 | About 8,600 |
| First second after a kill | 400 | | 1,679; 3,916 | 606; 219 | 332; 473; 330 |
| After a pause | 1,500 | | 23,462 | 1,237 | 1,327 |
| After the loss of a third | 2,000 | | 61,080 | 3,752 | 6,324 |
| Dollars per million writes before the first fault, without checkpoints | 0.10 | 0.18 | 0.16 | 0.08 | 0.12 |
| Start to ready: median; longest | 6,000 | 5,352; 9,899 | 5,220; 6,489 | 5,178; 6,800 | 7,200; 26,866 |
| Median machine busy | | 41% | 80% | 43% of two cores | 52% of two cores |
| Membership bytes per replica and second | | 5,883 | 7,772 | 7,367 | 14,671 |

B's drains and joins are of the whole run. A's first 25 s still had moves from its cold start; a typical later second had a p99 of 110 to 125 ms.
In E, two generators recorded histories for 270 s, and `check` found no violation; the latencies are of the other 24. One replica was cut off for 12 s. The slowest write then took 3.1 s, and its first second was not computed.

## Answers

1. **A one-core writer carries its stream**, but not smoothly. A had 714 fallbacks in 272 s, and E had 6,651. In B, with 19,350, the simulator shows them to be a symptom of the overload.
2. **At 100 replicas the ratio is about 1.1**, if the network has its own core: C's 128 ms against A's typical 110 to 125. That compares different machines and builds. At 400 there is no run with the client, and HTTP with Zipf keys is 2.7 times C.
3. **The zonal tier** had a p50 of 26 ms and a p99 of 47 to 74 ms in each second, against a target of 25, at $0.156. After the loss of a zone no write failed, and the totals were exact.
   The slowest write took 7.6 s against 5, and the p50 stayed near 100 ms for 25 s ([analysis](../decisions/commit/zonal-latency.md)).
4. **The first table does not hold at 400 replicas**, apart from the pause, two of three kills, and failed writes. [What is known of the causes](../bugs/open/latency-at-400-replicas.md).
5. **Not answered.** 1,000 replicas [did not start](../bugs/fixed/membership/mass-start-overloads-first-shard.md). At 400, each replica had one peer connection for each other member.
6. **The network caused B's overload.** The JVM had about a quarter of the core in B, and the same load with a second core gave C. B still shows that a fleet beyond its capacity degrades badly:
   a refusal took 1.7 s at the median, and the backlog outlasted the load by 25 s.

## Runs F to H

All had HTTP and Zipf keys at 5% of their size, a quarter of a day's request ids, and each replica pinned to one core, with a second core for the tunnels. Most replicas shared a four-core machine with one other.
From G on, the generator avoids a replica that has withdrawn. The machines differ from C's, so the runs do not show the effect of any change.

| Figure, in ms | F: 32 replicas, 40055ea1 | H: 100 replicas, ce3f0da2 |
| --- | --- | --- |
| Failed writes; wrong totals | 0; 0 | 0; 0 |
| p50; p99 before the first fault | 75; 179 | 77; 140 |
| Restarts, and their write p99 | 7, 182 | 32, 224 |
| Handoff p99 of the deploy (`--period 20 193`) | Not computed | 274 |
| Slowest write of the deploy | | 1,966 |
| Refused attempts; seals without a fault, in the whole run | 0; not checked | 23; 0 |
| Moves in the deploy without a restart as their cause | | 1,290 |
| First second after a kill; a pause; a third | 479; 1,581; 1,614 | 565 and 590; 1,360; 3,211 |
| Dollars per million writes before the first fault, without checkpoints | 0.070 | 0.067 |
| Restart to ready: median; longest | 5,178; 5,426 | 7,084; 11,111 |
| Stolen time of the replica machines: median; most | 12%; 42% | 9%; 55% |

F also had 3,000 writes a second to one further key. Its two worst seconds of the deploy, at 1.1 and 1.5 s, had a new replica as their entry, which was ready before it had its connections.
H waits for them, which is part of its slower start. [Where H's time went](where-the-time-goes.md#100-replicas-on-separate-machines-ce3f0da2).

**G, 400 replicas at ce3f0da2, measured nothing.** Its preload took over twice the planned time, and was stopped with up to four of its 244 partitions unfinished. One replica machine was late for the start.
The other 398 replicas became ready within 24 s, with their starts spread over 8 s. Then one of the 32 emulators' machines lost 50 to 72% of its time to its host, and all 6,751 logged store failures were that shard's.
The first write to every key pauses while any write takes over 0.7 s, so it stalled, and the machines' time ran out. 25 replicas gave up their keys as unhealthy for that shard, which was slow for all, and two were sealed as suspected.
The run was planned with a margin of two minutes, from a rehearsal with two emulators. Among 32, one slow machine was likely.

## Wrong guesses, and what failed

- The simulator predicted 125 ms for B and 130 ms for E. It has no host that withholds a core for seconds.
- Load thresholds were fractions of the process's CPU time. In A the process had 16% of a core that was 41% busy, so relays and load classes never started. 3b5c6555 judges the machine instead.
- A's replicas lowered their weights for episodes of 5 to 20 s, and those moves had the worst tail, 490 ms. 3b5c6555 waits 20 s. In E, moves by weight still made the tail.
- Two attempts with 1,000 replicas failed. The first spread its starts over 75 s, beyond the minute for which `fleet.sh` waits.
- An archive of all machines' results exceeded 64 MB at 400 replicas, so E's own result files were not kept; its report and logs were.
