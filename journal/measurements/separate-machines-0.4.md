# Release 0.4.0 on separate machines

## Questions, written before the runs

No release has run at the reference scale. 32 cores cannot give 400 replicas a core each, and the simulator has no compiler, collector, TLS or kernel.

| Question | Why one machine cannot answer it | Smallest fleet |
| --- | --- | --- |
| 1. Do the scripts work on separate machines, and can three replicas share one machine's network tunnel? | Loopback has no tunnel | 6 replicas, for minutes |
| 2. At 400 replicas, are the totals exact, does no write fail in a deploy, is no healthy replica sealed, and does every key accept writes within 10 s of each fault? | The hottest key, a joiner's connections and the takeover of a third all grow with the fleet | 400 replicas, once |
| 3. Where do a handoff's and a failover's milliseconds go at that size? | The same | The same run |
| 4. Do 1,000 replicas start, with bounded connections and gossip? | 1,000 JVMs do not fit | The same machines, briefly |

## Method

One run of `benchmarks/fleet.sh run 43 benchmarks/fleet-faults.txt` at c0f3bc44, **before this release's changes for speed and limits**. Default settings, 512 MB heaps, `s3-standard`, and 150,000 single HTTP events a second to 2 million Zipf keys for 295 s.
The keys had 5% of the reference size and a quarter of a day's request ids, and the emulators kept them in memory; [the attempt with full sizes failed](#what-failed). About 8,000 keys were not preloaded, and began empty. The pause lasted 12 s, and one replica was cut off for 12 s; the file now has longer faults.

| Role | Machines | Cores each | Stolen time: median; most |
| --- | --- | --- | --- |
| Replicas, each pinned to one core | 32 with one, 16 with two, 112 with three | 2; 5; 5 | 8%; 56% |
| Emulators | 40 | 3 | 6%; 32% |
| Generators, one of them recording a history | 32 | 3 | 14%; 38% |

Traffic passes through one single-threaded user-space tunnel on each machine, which needs about 40 µs for a packet: half a core for three replicas. Processors differ by up to a factor of two.
The 16 replica machines and 8 small machines with the most stolen time were left out, and six were replaced. The restarted replicas had machines of their own.

**Two generators were saturated, and the latencies exclude them.** Each key belongs to one generator, so those of the two hottest keys had to send 12,900 and 8,300 writes a second, against 3,700 to 6,700 for the others.
The first was 90% busy, lagged by 0.3 s, and failed 689,427 writes with 21.8 million connection failures, from before the first fault. It got 76 answers of `unavailable` or `unknown`, like the others. The hottest key's holder saved about 7,000 of its 9,300 writes a second. So the run says nothing about the latency of those two keys. `SHARED_KEYS` now divides such keys among the generators.

## Results

Times in ms.

| Figure | Target | Measured |
| --- | --- | --- |
| Wrong totals after SIGKILL of all replicas | 0 | 0 of 1,937,500. 367 keys of the saturated generator were checked as a range |
| The recorded history of the other 62,500 keys | No violation | None in 1.27 million attempts |
| Failed writes of the other 29 generators | 0 | 0 of 36.9 million |
| p50; p99 before the first fault | ; 110 | 84; 225 |
| Write p99 in 32 restarts | 110 | 399 |
| **Handoff p99** in them (`--period 20 139`) | 130 | **7,897** |
| The same until four machines were starved (`--period 20 100`, 27 restarts) | | 379, and 272 for all writes |
| Slowest write of the deploy | 750 | 11,076 |
| Refused attempts in the deploy | 0 | 377 |
| Replicas sealed without an injected fault | 0 | 4, on two machines that lost 60 to 85% of their time |
| Moves in the deploy without a restart as their cause | 0 | 58,486 |
| First second after a kill; after that of three replicas on one machine | 400 | 291; 803 |
| After a pause; a partition | 1,500 | 2,605; 1,720 |
| After the loss of a third | 2,000 | 3,441. The slowest write took 6,488 |
| Write p99 with one shard 600 ms late for all | | 268, with no seal |
| Dollars per million writes before the first fault, without checkpoints | 0.10 with them | 0.086 |
| Restart to ready: median; longest | 6,000 | 10,631; 18,527 |
| SIGTERM to exit: median; longest | 15,000 | 13,645; 19,500 |
| Membership bytes per replica and second | | 13,851 |

[Where the time went](where-the-time-goes.md#400-replicas-on-separate-machines-c0f3bc44).

## Answers

1. The scripts work, and three replicas fit on one tunnel.
2. **The totals are exact, and every key accepted writes within 10 s of each injected fault.** A fault that nobody injected broke that bound: four machines lost most of their cores for 20 s, and writes to their keys took up to 11 s.
3. The tail is on machines that are short of CPU, whether a key moves or not.
4. **No.** Two later attempts at 25ca33cd, with ten replicas on each of 100 four-core machines and eight emulators, spread their starts over 10 and 55 s. Both overloaded the first shard, the second at about 680 replicas, and replicas exited because they had not joined within a minute.
   Just before, that shard had 3,300 top-level GETs, 900 GETs of peer keys and 36 MB of responses a second. Once it was slow, it got 48,000 probes in 20 s, and 17,500 connections. The replicas were short of CPU, and the shard's tunnel was saturated.

## What failed

| Attempt | Cause | Change |
| --- | --- | --- |
| The preload of 830 GB on 48 emulators stopped at 30% | One emulator stopped answering, and then had 20,000 connections, its limit | `fleet.sh preload` repeats a failed partition, and continues a failed preload |
| With those keys, the first write to every key ran at a third of the planned rate, and then stopped | The emulators had 17 GB each and 12 GB of memory. One waited for its disk with all threads, and then had 20,000 connections | Smaller keys, in memory |
| 400 starts within 10 s: many replicas were not ready after 60 s | The first shard had 20,000 connections within 15 s, and 102,000 listen overflows. The same start had passed once, in 20 s | The starts were spread over 40 s |
| Three machines in a hundred were two minutes late | `create-class-archive` could not listen on a port. These machines' ephemeral ports begin below 32,768 | `fleet.sh` repeats it after 30 s |
| The second preload waited for one machine | It lost half of its time to its host | Its last 8,000 keys were left out |

The attempts took 330 core-hours, the measured run 205, and those with 1,000 replicas 55. Even in memory, two emulators stalled for 10 to 30 s during the first write to every key, which then took 140 s.

**Wrong guess:** that a probe of 15 s finds the machines with stolen time. It showed at most 1% for the 48 emulators, and under load a quarter of them lost 15 to 45%. Probably a wake-up waits for the host far more than a busy loop does.

## The confirming runs

### Questions, written before them

| Question | Why one machine cannot answer it | Smallest fleet |
| --- | --- | --- |
| 5. Do 1,000 replicas start with [the fixes](../bugs/fixed/membership/thousand-replicas-do-not-start.md) that only the simulator has seen? | 1,000 JVMs do not fit | The 110 machines on which the start failed, for minutes |
| 6. What are the answers to questions 2 and 3 after this release's changes for handoffs, takeovers and slow replicas? | As above | 400 replicas, once, with the same keys, load and seed |

### 1,000 replicas, at 5693a55b

`fleet.sh run 53 steady` had ten replicas on each of 100 four-core machines, eight emulators, starts spread over 55 s, and 2,000 HTTP writes a second to 20,000 small keys. It took 42 core-hours.
The script's limit for late machines ended its wait before most replicas were ready, so the first write to every key overlapped the starts.

| Figure | Measured |
| --- | --- |
| Replicas that became ready; that exited | 1,000; 0 |
| The last first join, after the first start | 79 s |
| Start to ready: median; 90%; longest | 46; 66; 122 s. That omits 14 replicas whose wait the script ended after 60 s, so its result is `failed` |
| Rejoins after a seal or a withdrawal | 554, of which 9 came after the first 123 s |
| Failed writes; wrong totals | 0 of 50,186; 0 of 20,000 |
| Write p50; p99 in the 25 s that began 129 s after the first start | 75; 344 ms, falling to about 250 |
| Connections of the first shard: during the starts; afterwards | About 5,200; 2,200. Its limit is 20,000 |
| Membership bytes per replica and second | 30,223 |

**Answer 5: they start, but not quietly.** Each replica had under 0.4 of a core, and 1,726 stalls of a protocol thread were logged. Replicas sealed each other or withdrew, and 562 changes of weight followed. One sample shortly before the measured period found over a tenth of them unready.

### 400 replicas at half the load, at 9d07fb00

**The planned run was not made.** Requests for 894 and for 748 cores found no machines, and took 83 core-hours. The run therefore had 528 cores, a million keys and 75,000 writes a second, and took 175 core-hours. Its figures do not compare directly with those above.
It had 16 generators, 16 emulators, 32 replicas on machines of their own, and four replicas on each of 92 four-core machines. `SHARED_KEYS` was 4, the pause took 30 s, and three replicas were cut off for 15 s. The three machines with the most stolen time in the preload were replaced.
Replica machines still lost a median 5% of their time, and up to 50%. Later commits change restores, promotions, the start beside a standby, the feed and the archive's deletions.

One generator's machine lost a third of its time, and was saturated until second 33. Its writes took up to 32 s, and it had 321,000 of the 328,000 connection failures. Times in ms.

| Figure | Target | All generators | Without that one |
| --- | --- | --- | --- |
| Wrong totals after SIGKILL of all replicas | 0 | 0 of 937,556 | |
| The recorded history of 62,500 keys | No violation | None in 1.36 million attempts | |
| Failed writes | 0 | 0 of 20.8 million | |
| p50; p99 before the first fault | ; 110 | 80; 10,093 | 78; 182 |
| Write p99 in 32 restarts (`--period 20 139`) | 110 | 338 | 219 |
| **Handoff p99** in them | 130 | **692** | **582** |
| The same for keys of drains; of joins; other keys that moved | | 3,392; 358; 627 | 205; 453; 655 |
| Slowest write of the deploy | 750 | 12,452 | 2,802 |
| Replicas sealed without an injected fault | 0 | 5, of which 2 before the measured period | |
| First second after a kill; after that of the four replicas with `org-0` | 400 | 1,131; 510 | |
| After a pause | 1,500 | 1,409 | |
| Slowest write from the partition to 3 s after it | | 3,211 | |
| Write p99 with one of 16 shards 600 ms late | | 1,057, with no seal | |
| **First second after the loss of a third** | 2,000 | **14,287.** The slowest write took 15,335 | |
| Dollars per million writes before the first fault | 0.10 | 0.163 | |
| Restart to ready: median; longest | 6,000 | 7,653; 18,897 | |
| SIGTERM to exit: median; longest | 15,000 | 8,583; 13,660 | |
| Membership bytes per replica and second | | 16,358 | |

[Where the time went](where-the-time-goes.md#400-replicas-at-half-the-load-9d07fb00).

**Answer 6: the totals are exact and no write failed, but two conditions are missed.**

- **Writes waited over 10 s after the loss of a third**, where the first run had at most 6.5 s. The recorder's keys all accepted writes within 10 s. Whether the denser machines or a change of the code caused the difference is not known.
- **Five replicas were sealed without an injected fault.** Four gave up their keys with 26 to 69% of a core, and one was suspected on a machine that lost about 40% of its time. The two in the measured period that gave up delayed writes by at most 4.1 s; the first run had 11 s.
