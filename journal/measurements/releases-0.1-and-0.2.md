# Runs of releases 0.1.0 and 0.2.0

Every run, beside the target of its time. [Performance](../../docs/performance.md) has the current figures. All figures are against the emulator; Amazon S3 has not been run.
They are from commit 0ae465f or earlier, before pages and runs took a second put and peer partitions 0.3 s longer.
[Benchmarking](../../benchmarks/README.md) defines them, and [Feature performance](features.md) has those without a target.
The keys of a7c3233's runs had no preloaded request ids. For those figures, add `--request-ids 0`.

- [Compared with c3e1efa](#compared-with-c3e1efa): the latest figures on one machine, and the current targets. Tables of a7c3233 have the targets of that commit
- [One machine](#one-machine): deploys, failover, cost, jobs and start-up on 16 replicas
- [Baseline](#baseline): the same cases with one put per commit of a key
- [Throughput](#throughput), and the [peers](#peers)
- [Separate machines](#separate-machines): 100, 400 and 1,000 replicas, and growth with the fleet

## Compared with c3e1efa

Each case ran three times for each commit, [alternately and with the same benchmark](../../benchmarks/README.md#comparing-commits), on an otherwise
idle virtual machine with 32 AMD EPYC cores (CPU family 25) and JDK 17. The tables list every run, in order. Every run started from a store that
c3e1efa had preloaded. No write failed, there was one seal for each killed replica, and every total in the store was exact.
"Steal" is the share of all cores' time that the host took during a run, rounded down. Pauses were not compared.

### Deploys and failover

[16 replicas](#one-machine), at commit 7a7920a7. Later commits changed the pace of moves, the wait of a write that meets a handoff, and the Java client's routing.

| Figure | Target | c3e1efa | 7a7920a7 | Result | Change |
| --- | --- | --- | --- | --- | --- |
| **Handoff p99** | 110 ms | 175; 183; 182 ms | 152; 159; 155 ms | **Missed** | 15% lower |
| Steady p99, in the 5 s before that deploy | 95 ms | 131; 129; 128 ms | 130; 128; 129 ms | **Missed** | None |
| Handoff p99 over steady p99 | 1.3 | 1.34; 1.42; 1.42 | 1.17; 1.24; 1.20 | Met | 16% lower |
| Fleet p99.99 in that run | 200 ms | 260; 253; 266 ms | 188; 205; 185 ms | **Missed** once | 28% lower |
| Slowest write | 750 ms | 348; 324; 660 ms | 224; 303; 277 ms | Met | 21% lower |
| p99 of the writes that a release blocked | | 206; 235; 227 ms | 194; 211; 208 ms | | Ranges overlap |
| Longest SIGTERM to exit, with 2,500 keys a replica | 15 s with 5,000 | 3.3; 3.3; 3.5 s | 12.1; 12.5; 11.9 s | | 3.7 times as long |
| Most heap after a collection in the deploy | | 113; 112; 114 MB | 140; 141; 139 MB | | 24% higher |
| First-second p99 after `kill -9` | 400 ms | 481; 516; 438 ms | 655; 741; 586 ms | **Missed** | **36% higher** |
| Its p50 | | 177; 186; 171 ms | 184; 180; 160 ms | | Ranges overlap |
| First-second p99 after 5 of the 16 are killed | 600 ms | 643; 1,172; 1,040 ms | 1,270; 1,090; 1,188 ms | **Missed** | Ranges overlap |
| Its p50 | | 207; 569; 465 ms | 586; 528; 561 ms | | Ranges overlap |
| Steal in `rolling-restart` | | 0.0; 1.2; 0.8% | 0.2; 0.8; 0.0% | | |
| Steal in `kill` | | 0.2; 6.0; 0.8% | 0.7; 1.7; 0.4% | | |
| Steal in `kill-third` | | 0.0; 4.6; 1.4% | 0.9; 1.8; 0.6% | | |

A change compares the medians, and is given only if the ranges are disjoint.

- **The p99 after a kill has regressed.** The cause has not been found. Steal does not explain it: c3e1efa was faster even with 6%.
- The loss of a third is probably slower too: the median p99 is 14% higher, and just above c3e1efa's range.
- A deploy has 12 restarts and 1,500 to 2,000 bracketed writes, where a precise handoff p99 needs 30 and 2,000.
  Joins are slower at 7a7920a7: they moved 6,100 to 10,000 keys within a run, against 17,500 to 19,600.

```sh
export KEYS=40000
RATE=7500 KEY_SIZE_SCALE=0.05 WARM_UP=10s DURATION=50s benchmarks/failover.sh rolling-restart --interface client
KEY_SIZE_SCALE=0.001 WARM_UP=5s DURATION=10s benchmarks/failover.sh kill --request-ids 1620
KEY_SIZE_SCALE=0.001 WARM_UP=5s DURATION=10s benchmarks/failover.sh kill-third --request-ids 1620
```

### Writes per second

[Three replicas on 8 cores](#three-replicas-on-8-cores), at commit c953a633, on a second machine of the same type. The two cases ran at the same time on
separate cores, and so shared the memory bandwidth and the disk. Steal was under 0.1% in every run.

| Figure | Target | c3e1efa | c953a633 | Result |
| --- | --- | --- | --- | --- |
| One event per HTTP request, writes/s | 200,000 | 141,000; 162,000; 158,000 | 150,000; 169,000; 161,000 | **Missed** |
| Per CPU-second | | 19,600; 22,800; 22,100 | 21,000; 23,300; 22,700 | |
| Write p99 | | 64; 53; 48 ms | 59; 48; 55 ms | |
| Java client, writes/s | 1,000,000 | 575,000; 619,000; 715,000 | 601,000; 591,000; 604,000 | **Missed** |
| Per CPU-second | | 118,000; 124,000; 136,000 | 116,000; 123,000; 120,000 | |
| Write p99 | | 385; 383; 285 ms | 561; 283; 299 ms | |

These runs show neither a gain nor a loss. The median rate is 2% higher for single events and 3% lower for the Java client, and both are within c3e1efa's range.

A second comparison, at d28c60c3, ran `batch` in place of `single`. The CPUs waited 138 and 20 s for the host in its first pair of runs. The ranges overlap again,
but the Java client saved 1 to 12% fewer writes per CPU-second in each of the other five pairs of the two comparisons.

| Writes/s | c3e1efa | d28c60c3 |
| --- | --- | --- |
| HTTP batches of 100 | 387,000; 498,000; 510,000 | 418,000; 469,000; 571,000 |
| Java client | 435,000; 524,000; 699,000 | 557,000; 571,000; 619,000 |

```sh
export WARM_UP=40s
benchmarks/throughput.sh single --request-ids 1620 &
SERVER_CPUS=16-23 CLIENT_CPUS=24-31 benchmarks/throughput.sh client --request-ids 1620
wait
```

## One machine

16 replicas with default settings and 512 MB heaps, 80,000 full-size keys (16 GB), and 6,000 single-event HTTP writes a second
to uniform keys. Two emulators have the `s3-standard` latencies (PUT p50 30 ms, p99 100 ms). All processes shared an otherwise
idle virtual machine with 32 AMD EPYC cores (CPU family 25), 125 GB and JDK 17. Run a case with `benchmarks/failover.sh CASE`.

The tables list every run at commit a7c3233, in order. In all of them no write failed, only faulty replicas were sealed, and
every total in the store was exact after SIGKILL of all replicas. Deploys and kills have [newer figures](#deploys-and-failover) with fewer keys, in which drains and kills are slower.

![Write latency per second through a rolling restart and a crash](one-machine-latency.png)

### Steady load and deploys

Handoff p99 is the larger of the report's `handoff` and `bracketed_handoff`. Rows marked ‡ also have a figure at the
[reference scale](#reference-scale) of 400 replicas, where many are missed; the results here are for one machine.

| Figure | Case | Target | Measured | Result |
| --- | --- | --- | --- | --- |
| **Handoff p99** ‡ | `rolling-restart` | 300 ms | 187; 154; 161 ms | Met |
| | `delayed-views`; `rolling-replace` | | 192; 162 ms | Met |
| | `rolling-restart --interface client` | | 181 ms | Met |
| Fleet p99.99 through a deploy ‡ | `rolling-restart` | 500 ms | 242; 205; 214 ms | Met |
| | `delayed-views`; `rolling-replace` | | 222; 198 ms | Met |
| | `rolling-restart --interface client` | | 237 ms | Met |
| Failed or refused writes in a deploy, also with views delayed by 0 to 5 s ‡ | All six deploys | 0 | 0 | Met |
| Steady p99 ‡ | `steady` | 150 ms | 132; 132; 131 ms, with p50 64; 65; 64 ms | Met |
| | `steady --interface client` | | 130 ms, with p50 63 ms | Met |
| Owner read p99 ‡ | `steady` | 150 ms | 134; 133; 124 ms | Met |
| | `steady --interface client` | | 122 ms | Met |
| Replicas sealed without a fault ‡ | All cases, and [overload](#sixteen-replicas-s3-standard) | 0 | 0 | Met |
| Store cost per million writes ‡ | `steady` | $0.40 | $0.36 [with checkpoints](#method-and-limits); $0.32 without, in all four runs | Met |
| p99 and cost at 1,000 replicas | | 200 ms; $0.50 | See [1,000 replicas](#1000-replicas) | Met |

### Faults

The p99 is of the writes to the faulty replicas' keys that were sent in the first second after the fault.

| Figure | Case | Target | Measured | Result |
| --- | --- | --- | --- | --- |
| p99 after `kill -9` ‡ | `kill` | 0.75 s | 0.45; 0.45; 0.48 s | Met |
| After a pause ‡ | `pause` | 2 s | 1.47; 1.48; 1.44 s | Met |
| After a partition from the peers and the store ‡ | `partition` | 2 s | 1.45; 1.48; 1.47 s | Met |
| From the peers | `partition-peers` | 2 s | 1.20 s | Met |
| From the store | `partition-store`; with `--faulty-replicas 2` | 2 s | 1.51; 1.60 s | Met |
| Of 7 replicas from the other 9 | `partition-split` | 2 s | 1.49 s | Met |
| After a power loss | `power-loss` | 2 s | 1.52 s | Met |
| After a third of the fleet is killed ‡ | `kill-third` | 10 s | 0.67 s | Met |
| Store requests per key moved by a crash | `kill` | 1 PUT, 5 GET, and one seal for all | 1.00 head PUT; 1.41, 1.44 and 1.43 GET; one seal | Met |
| Peak store request rate after a crash, over the steady rate ‡ | `kill` | 1.5 at 400 replicas | 6.2; 6.3; 6.2, since 16 replicas have a 25th of the steady rate | |

Most of the time after a pause or a partition is the wait of about 1.3 s before a silent replica is sealed, which lets a
replica keep its keys through a short stall. Successors [prefetch the takeovers](../decisions/ownership/takeover-prefetch.md) during that wait.

### Jobs, cold keys and processes

| Figure | Case | Target | Measured | Result |
| --- | --- | --- | --- | --- |
| Job lateness p99, steady | `jobs` | 1 s | 79 ms | Met |
| After a crash | `jobs-kill` | 5 s | 1.26 s on the moved keys; 178 ms on all | Met |
| With a job due on every key at once | `jobs-at-once` | 60 s, with writes at p99 300 ms | 17 s, with writes at 137 ms | Met |
| First write to a cold 20 MB key, over that to a 50 KB key | `cold-key`: 3 replicas, 400 keys | 1.2 | 1.04 at p50 (160 and 154 ms); 1.11 at p99 (257 and 231 ms) | Met |
| Heap of a replica with 5,000 keys ‡ | All cases | 512 MB | At most 353 MB after a collection; no full collection | Met |
| Start to `/readyz` on one core ‡ | See below | 3 s | 2.1; 2.4; 2.6; 2.1; 2.4 s | Met |
| SIGTERM to exit with 5,000 keys ‡ | `rolling-restart`, 15 exits | 5 s | 3.5 to 4.0 s | Met |
| | The other three deploys, 15 exits | | 3.3 to 4.0 s | Met |

```sh
./orgledger bench --replicas 3 --keys 3000 --key-size-scale 0.01 --rate 300 --replica-cpus 27:29:31 \
  --scenario rolling-restart --fault-after 1s --warm-up 2s --duration 25s    # prints each start's time
```

### Method and limits

- `steady`, `kill`, `pause` and `rolling-restart` over HTTP had one machine, and the other cases a second. The host took 4% of
  the CPU time in the first `partition`, and otherwise under 2%. The plot shows the first runs of `rolling-restart` and `kill`.
- Each run has new JVMs. Those with 16 replicas start from a hard-linked copy of a preloaded store (`--data-dir COPY --no-preload`).
  A killed replica's log is therefore under a minute old; a longer log takes more to recover.
- The cases under Faults had `DURATION=18s`. Deploys had `30s` and replaced 5 replicas, one at a time.
- The checkpoints' cost is from `steady --replica-flag=--checkpoint-period=30`, in which 68,375 checkpoints took 1.00 PUT
  and 0.05 LIST each. One for each key in 30 minutes adds $0.04 per million writes. That run is too short to flush pages;
  the 0.33 page PUTs per checkpoint of [54 simulated hours](../../core/README.md#state) would add another $0.01.
- At a7c3233 a drain spread its handoffs over 3 s. It now [takes about 12 s](#deploys-and-failover).
- `bracketed_handoff` was the larger figure in every deploy. It has 223 to 304 writes, so its p99 depends on the slowest three or four.
- `power-loss` is a SIGSTOP and a later SIGKILL, so the kernel still acknowledges the silent replica's packets.
- `cold-key` measures about 150 writes of each size, so its p99 depends on the slowest two.

## Baseline

The baseline, commit 3c62522, makes one conditional put per commit of a key. It ran `kill`, `rolling-restart` and `pause` once
each, with the durations above, through `--replica-launcher` of a7c3233. No write failed, and all totals were exact.
The shared log's figures are the medians of a7c3233's runs above. The baseline's cost and write latency are from `kill`.
The shared log's kill and exit have [since become slower](#deploys-and-failover).

| Figure | Baseline | Shared log | The shared log is |
| --- | --- | --- | --- |
| Store cost per million writes | $4.97 | $0.36 | 14 times cheaper |
| Handoff p99 | 506 ms | 161 ms | 3.1 times faster |
| Fleet p99.99 through a deploy | 537 ms | 214 ms | 2.5 times faster |
| p99 after a partition of 10 s | 10.5 s † | 1.47 s | 7 times faster |
| Write p50; p99 | 33; 107 ms | 64; 132 ms | 31; 25 ms slower |
| p99 after `kill -9` | 0.29 s | 0.45 s | 1.5 times slower |
| p99 after a pause | 1.14 s | 1.47 s | 0.3 s slower |
| SIGTERM to exit, median | 0.95 s | 3.7 s | About 4 times slower |

† Measured with the generator of 238f8b5, on another machine. The current partition proxies expect a checksum that the baseline's frames lack.

The baseline ran on the second machine, whose host took 3% of the CPU time in `pause`, and otherwise under 1%. Because it exits
sooner, its deploy replaced 9 replicas in the time in which the shared log's replaced 5.

The shared log pays for its cost with latency: a write waits for the next commit, and a failover has a log to seal and read.

## Throughput

Commit a7c3233 on a virtual machine with 32 AMD EPYC cores (CPU family 26), 125 GB and JDK 17, against the emulator. The
tables list every run, in order. Every run verified all totals from the store, and no replica was sealed. Most keys are
preloaded with 1 KB, not 50 to 150 KB. Heaps of 2 GB or more have `-XX:+AlwaysPreTouch`, and otherwise the JVM options are
the launcher's. Run a case with `benchmarks/throughput.sh CASE`, which has all flags.
Single events and the Java client have [newer figures](#writes-per-second).

One benchmark ran at a time. The machine was otherwise idle, except for short jobs on up to six cores during parts of six runs.
"Steal" is the share of all 32 cores' time that the host took during a run, including its preparation.

### Three replicas on 8 cores

The replicas and the emulator share 8 cores, and the emulator's CPU is counted. The generator has 8 other cores. 100,000 keys,
`--latency none` and 4 GB heaps. Keys follow Zipf 0.99 unless the case ends in `-uniform`.

A run measures 10 s. Batches and the Java client warm up for 50 s, to let the log fill and checkpoints start. Single events
warm up for 30 s, which is too short for steady-state checkpoints.

| Interface (case) | Target: writes/s; per CPU-second | Runs | Writes/s | Per CPU-second | Steal, % | Result |
| --- | --- | --- | --- | --- | --- | --- |
| One event per HTTP request (`single`) | 110,000; 16,000 | 2 | 139,000; 126,000 | 19,400; 18,500 | 0.1; 0.4 | Met |
| The same (`single-uniform`) | 110,000; 16,000 | 2 | 129,000; 165,000 | 18,500; 23,200 | 0.2; 0.0 | Met |
| HTTP batches of 100 (`batch`) | 500,000; 70,000 | 3 | 427,000; 507,000; 558,000 | 71,000; 76,700; 86,100 | 3.9; 0.1; 0.0 | Met twice; **rate missed** once |
| The same (`batch-uniform`) | 500,000; 70,000 | 3 | 399,000; 524,000; 554,000 | 63,500; 77,300; 78,800 | 5.3; 0.8; 0.1 | Met twice; **both missed** once |
| Java client (`client-uniform`) | 500,000; 70,000 | 2 | 712,000; 709,000 | 118,000; 121,000 | 0.8; 0.2 | Met |

The two misses are the two runs with more than 1% of steal. HTTP batches have little margin even without it, because each
replica runs all its commands on one protocol thread. In a [profile of `batch`](throughput.md#zipf-keys), these
threads ran for 80 to 86% of the time and waited for a core for another 13%. Commands took 38% of their time, state prefetch 14%
and answers 9%. Single events use about 7 of the 8 cores, and [system calls](throughput.md#three-replicas) take 42% of
the replicas' time. The profiles are from separate runs, and predate the current HTTP server.

### Sixteen replicas, `s3-standard`

80,000 keys, `-XX:ActiveProcessorCount=2`, and two emulators and the generator on the same machine. HTTP batches of 100, and
10 s after 30 s of warm-up, unless stated. `steady` and `hot-key` use Zipf and 512 MB heaps; the others use uniform keys and
2 GB. `peak` and `overload` confine the replicas to 16 cores, so that the generator can exceed their rate. `overload` offered
twice the highest rate that either case had reached before it: `PEAK_RATE` was 873263, 896746 and 962658.

| Figure (case) | Target | Runs | Measured | Steal, % | Result |
| --- | --- | --- | --- | --- | --- |
| p99 at 150,000 writes/s (`steady`) | 200 ms | 1 | 164 ms; p50 75 ms | 7.7 | Met |
| Saturation (`saturation`) | 1,000,000 writes/s | 2 | 1,392,000; 1,348,000, at p99 528; 549 ms | 1.3; 3.2 | Met |
| The same, Java client (`client-saturation`) | 1,000,000 writes/s | 1 | 1,756,000, at p99 528 ms | 0.5 | Met |
| One key for 5 minutes, after 90 s (`hot-key`) | 50,000 writes/s; other keys of its replica at p99 200 ms | 1 | 50,000; 139 ms. The key itself: p99 334 ms. None of 16.8 million writes failed; 712 attempts were refused and retried | 0.7 | Met |
| Closed loop on 16 cores (`peak`) | | 3 | 873,000; 829,000; 963,000 writes/s | 0.2; 1.0; 0.1 | |
| Goodput with twice that offered for 10 s (`overload`) | 90% of the highest `peak` | 3 | 897,000; 918,000; 1,159,000 writes/s, or 93; 95; 120% | 0.5; 0.7; 0.1 | Met |
| Refusals in `overload` | Quick | 3 | p50 3; 2; 6 ms. p99 161; 119; 244 ms | | Met at p50; the p99 can exceed that of a steady write |
| Recovery in `overload` | 5 s | 3 | 1; 1; 1 s | | Met |

Goodput can exceed `peak`, whose 200,000 outstanding writes also limit its rate. The offered load was 1.7 to 2.0 times the
goodput. New JVMs do not reach these rates at once: in its warm-up at half of `PEAK_RATE`, each `overload` run refused 1.1 to
1.2 million writes.

## Peers

The job is a durable, idempotent increment of one of 100,000 counters. The peers ran between the runs of
[the three replicas](#three-replicas-on-8-cores), on the same 8 server and 8 generator cores.
Pekko 1.7 has three JVMs with 4 GB each, JDK 25 and a JDBC journal on PostgreSQL, whose CPU is counted. PostgreSQL is 18.6.

Each row has two runs of 10 s at the peer's best known connection count, and every run's total was exact. The batched rows are
the better count of `benchmarks/postgresql-batch.sh zipf|uniform 8 16`. The harness of the other rows is not in this repository.

| System | Keys | Connections | Writes/s | Per CPU-second | Steal, % |
| --- | --- | --- | --- | --- | --- |
| **One write per request** | | | | | |
| Pekko, with group commit | Zipf | 2,048 | 44,200; 55,400 | 6,400; 7,800 | 1.0; 0.1 |
| Pekko | Uniform | 2,048 | 38,900; 65,000 | 5,900; 9,200 | 4.3; 0.2 |
| PostgreSQL | Zipf | 16 | 4,900; 12,600 | 1,800; 3,200 | 4.6; 0.1 |
| PostgreSQL, lock released before the WAL flush | Zipf | 32 | 7,400; 17,900 | 1,900; 3,200 | 4.6; 0.1 |
| PostgreSQL | Uniform | 128 | 23,000; 24,900 | 3,500; 3,700 | 4.6; 0.1 |
| **Batches** | | | | | |
| PostgreSQL, 100 per transaction | Zipf | 8 | 54,000; 103,000 | 23,100; 30,200 | 1.6; 0.2 |
| The same | Uniform | 16; 8 | 100,000; 206,000 | 20,000; 34,700 | 4.1; 0.0 |

The ratios compare the second runs, in which both sides had under 1% of steal and every peer was faster than in its first.
Over HTTP, orgledger has 2.3 times Pekko's rate with single writes under Zipf, and 2.5 times with uniform keys. With batches
it has 4.9 and 2.5 times PostgreSQL's rate.

The peers win on latency. At half load PostgreSQL answers in 1 to 4 ms (p99 3 to 25 ms) and Pekko in 12 to 18 ms (p99 59
to 115 ms), because they commit to a local disk. On `s3-standard` orgledger's median is about 70 ms. PostgreSQL's
batch is also atomic across keys, which orgledger does not offer.

Other differences:

- orgledger had 4,000 single or 60,000 batched writes outstanding. Pekko had 2,048, the largest count that
  its harness tries, so its figures are lower bounds.
- orgledger parses JSON events, keeps exact decimals by quarter hour, and also served 1% reads and 1%
  duplicates. The peers add 1 to an integer.
- Batched PostgreSQL uses Zipf 1.001, the lowest exponent of `pgbench`.
- No system replicates its data here: the emulator and PostgreSQL each write to one disk.

## Separate machines

Unless stated, runs have full-size keys, `s3-standard` latencies, and uniform load through the Java client.
Each replica has one core of a virtual machine, a 512 MB heap and default settings. [`benchmarks/fleet.sh`](../../benchmarks/README.md#separate-machines) has the commands and the faults.

The machines' network passes through user-space tunnels, which take more of the core than the replica does. Their processors differ by up to a factor of two, and
the worst lose a third of their time to the host. Above 256 machines, idle links were kept open with one datagram every 20 s.

### Deploys on 100 replicas

One run of each deploy style: `REPLICAS=100 KEY_SIZE_SCALE=0.05 benchmarks/fleet.sh run SEED SCENARIO`. The build is a441327 with today's routing, hedging and pace of moves, and without the commit stream.
500,000 keys with a day's request ids on 13 three-core emulators, and 37,500 writes/s from 9 three-core generators. No machine was selected for speed.
After 25 steady seconds, 36 replacements began 6 s apart, and each run lasted 290 s. No write failed or was refused, no replica was sealed, and all totals were exact.
c3e1efa ran on other machines, with full-size keys.

| Figure | Target | `rolling-restart` | `rolling-replace` | c3e1efa, `rolling-restart` |
| --- | --- | --- | --- | --- |
| Steady p50; p99 | | 73; 150 ms | 73; 148 ms | 73; 155 ms |
| **Handoff p99** (bracketed writes) | | **176 ms** (2,151) | **178 ms** (2,107) | 311 ms (2,212) |
| The same, over the steady p99 | 1.3 | 1.18, met | 1.21, met | 2.01 |
| Of drains; of joins | | 183; 169 ms | 184; 159 ms | 340; 309 ms |
| p99 of all `handoff` writes: drains; joins | | 178; 167 ms | 158; 160 ms | 243; 281 ms |
| Slowest write | 0.75 s | 1.39 s, **missed** | 1.12 s, **missed** | 2.01 s |
| `handoff` writes over 0.75 s | | 27 of 354,718 | 1 of 360,978 | 272 of 338,769 |
| Fleet p99.99 in the deploy | | 516 ms | 332 ms | 463 ms |
| Writes that a release blocked; their p50; p99 | | 2,154; 95; 313 ms | 2,067; 93; 279 ms | 2,653; 122; 533 ms |
| Moves: drains; joins | | 196,007; 149,836 | 189,706; 151,252 | 185,172; 174,769 |
| Cost per million writes without checkpoints: steady; whole run | | $0.31; $0.49 | $0.31; $0.50 | $0.31; $0.50 |
| SIGTERM to exit: median; longest | 15 s | 13.1; 14.0 s, met | 12.9; 13.6 s, met | 4.8; 6.4 s |
| Start to ready: median; longest | 6 s | 4.3; 6.3 s, **missed** | 4.3; 5.7 s, met | 4.1; 6.6 s |
| Ready to a join's last move: median; longest | | 107; 157 s | 82; 149 s | 19; 64 s |

- Each handoff p99 depends on the slowest 21 writes. [Five runs of earlier builds](../decisions/ownership/deploy-latency.md#on-100-machines) missed the ratio.
- The last joins outlasted each run, so the join times are lower bounds.
- The 27 slow writes of the restart fall in two seconds: one slow joiner's first, and one in which the host took 64% of a replica's core. The cause of the replacement's one is not known.
- This build has not run on 400 machines, nor with HTTP or Zipf keys on separate machines.

### Reference scale

This and the next size ran once, at commit a7c3233.

![Write latency per second at 400 and 1,000 replicas, through restarts, crashes, a pause, a partition and the loss of a third](reference-latency.png)

400 one-core machines, 2 million keys (390 GB) on 40 three-core emulators, and 150,000 writes/s for 285 s from 30 four-core generators (`GENERATORS=30 STORES=40 RECORDERS=3 RECORDER_SECONDS=251`, with `fleet-faults.txt`).
Three generators recorded histories, and stopped their tenth of the load 1 s after the last fault. The latencies are of the other 27, and the cost counts the writes of all 30.

| Figure | Target | Measured | Result |
| --- | --- | --- | --- |
| Totals in the store, after SIGKILL of all replicas | Exact | Exact for all 1.8 million keys | Met |
| `check` of the histories of the other 200,000 keys | No violation | None. The test of promise 5 began 11 s after the loss of a third | Met |
| Failed or refused writes | 0 in a deploy | 0 of 38 million in the 285 s | Met |
| Steady p99; owner read p99, first 39 s | 150 ms | 177 ms (p50 76 ms); 179 ms | **Missed** |
| Cost per million writes | $0.40 | $0.31 steady, $0.34 in the deploy. Checkpoints add $0.04, as measured on one machine | Met |
| Handoff p99 through eight restarts, 9 s apart, and a crash | 300 ms | 737 ms for the 544 bracketed writes; 295 ms for all 69,968 | **Missed** |
| Fleet p99.99 in that period | 500 ms | 549 ms | **Missed** |
| SIGTERM to exit | 5 s | 4.3 to 6.5 s; five of eight over 5 s | **Missed** |
| Start to `/readyz` | 3 s | 4.0 to 6.6 s | **Missed** |
| First-second p99 after `kill -9`: in the deploy; alone | 0.75 s | 0.63; 0.65 s | Met |
| After a pause | 2 s | 1.59 s | Met |
| After three replicas are cut off | 2 s | 1.74 s | Met |
| After 134 replicas are killed at once | 10 s | 6.3 s (p50 2.2 s). The slowest write took 10.9 s | Met |
| Peak store request rate after the second crash; after 134 | 1.5 times steady | 1.2 times; 15 times | Met for one |
| Replicas sealed without an injected fault | 0 | None by a peer. Two recent joiners withdrew after the 134 crashes | Met, apart from those two |
| Heap | 512 MB | At most 417 MB after a collection; no full collection | Met |

The same load per replica meets the missed targets on [one machine](#one-machine). Here the causes are:

- **Deploys.** A draining replica keeps its core 85 to 99% busy in the first second. Two of the eight also had to open or accept 550 connections within 3 s, and delayed
  writes by up to 1.5 s. [journal/decisions/ownership/handoff.md](../decisions/ownership/handoff.md#drains-at-400-replicas) has the counters.
- **Steady latency.** A median replica uses 16% of its core and the network another 27%. The mean commit takes 42 ms, only 3 ms more than the model's, so the rest is in the clients' path and in
  the tails. The p99 is [lower with fewer machines](#growth-with-the-fleet).
- **Start.** It is [CPU time](../decisions/operations/start-up.md), about half of it in the warm-up, on cores of which the slowest need twice as long as the fastest.

After the loss of a third the median survivor is saturated for 10 s, and the fleet's p99 is below 1 s again after 7 s.
**A fleet needs spare CPU for the failures that it must absorb.** [journal/decisions/membership/slow-replica.md](../decisions/membership/slow-replica.md) has the profile.

The generators and emulators were the fastest 30 of 33 and 40 of 45 machines. Replica machines were not selected for speed, but two with missing links were exchanged before the run.

### 1,000 replicas

The same keys, emulators and rate for 185 s, from 29 generators. 396 replicas had their own machines, and 604 one core each of 151 four-core machines
(`GENERATORS=29 STORES=40 RECORDERS=3 REPLICAS=396 SHARED_MACHINES=151 KEYS=2000000 RATE=150000`). It had restarts at 45, 54 and 63 s, a kill at 78 s, a pause from 95 to 125 s, and the replicas of every third machine killed at 150 s.

| Figure | Target | Measured | Result |
| --- | --- | --- | --- |
| Steady p99, first 44 s | 200 ms | 177 ms (p50 95 ms) | Met |
| Cost per million writes | $0.50 | $0.41, plus $0.04 for checkpoints as above. An hour of `model --keys 2000 --rate 150 --seconds 3600` simulates $0.47 with them | Met |
| Totals after SIGKILL of all replicas; `check`; failed or refused writes | | Exact; no violation; 0 of 25 million | |
| Handoff p99 through three restarts and a crash | | 639 ms for the 114 bracketed writes; 334 ms for all 9,776 | |
| First-second p99 after `kill -9`; a pause; 336 kills at once | | 0.66; 1.61; 5.8 s. The slowest write took 11.3 s | |

One running replica was sealed 8 s after the 336 kills; it had rejoined 25 s before them. The host took back one further machine at about second 175.

### Growth with the fleet

Up to 400 replicas, each has 5,000 keys and 375 writes/s; at 1,000, it has 2,000 keys and 150 writes/s. The figures are for steady load at a7c3233, and those per replica are medians on separate machines.
The membership traffic of 400 and 1,000 replicas includes the faults before the loss of a third. All totals were exact.

| Replicas | p50; p99 | CPU of a replica | Membership per replica and second | Cost per million writes, without checkpoints |
| --- | --- | --- | --- | --- |
| 16, on one machine: `failover.sh steady --interface client` | 63; 130 ms | 9% of a core | 44 messages, 2.8 KB | $0.32 |
| 100 | Above | 14% | 46 messages, 2.8 KB | Above |
| 400 | Above | 16% | 48 messages, 3.0 KB | Above |
| 1,000 | Above | 10% | 46 messages, 2.9 KB | Above |
