# Where the time goes

[benchmarks/README.md](../../benchmarks/README.md#where-the-time-goes) defines the stages and phases. Times are in milliseconds, and each figure is one run.

## One machine, 927bdd97

16 replicas and two emulators on 32 AMD EPYC cores; 15,000 single HTTP events a second to 80,000 uniform keys of a twentieth of the reference size; `s3-standard`. No write failed, and all totals were exact.

```sh
export RATE=15000 KEY_SIZE_SCALE=0.05
benchmarks/failover.sh rolling-restart
benchmarks/failover.sh kill --fault-target writer
benchmarks/failover.sh kill-third --threads 8
```

### The limit

The limit counts only the store requests that must follow each other, each for an empty object, with no CPU time, network, batching or hedge. A put is lognormal with p50 30 and p99 100, and a GET with 18 and 45. The sums are from 2 million draws.
A hedge or an overlapping put takes the faster of several draws, so a tail can be below this limit at the price of more requests.

| Write | Serial requests | Limit p50; p99 | Measured p50; p99 | Ratio |
| --- | --- | --- | --- | --- |
| Steady | One put | 30; 100 | 49; 82 | 1.6; 0.8 |
| In a deploy of 32 restarts | One put | 30; 100 | 54; 97 | 1.8; 1.0 |
| Blocked by a handoff, at worst | The release, and the head put that saves the write | 64; 155 | 65 (typical, of all that waited for a key); 138 | 1.0; 0.9 |
| In flight at a killed stream writer's keys | Read the root, fence the stream, seal, put the head | ; 225 | 99; 281, of all its writes of the first second | ; 1.2 |
| The same after 5 of 16 are killed | The same, for all keys at once | ; 225 | 549; 1,204† | ; 5.4 |

A write that arrives later in the first second needs fewer requests, so the last two limits are for the p99 only.

† At 2b0f2121 with the tracing code, and eight generator threads; see [the wrong guess](#a-wrong-guess).

### Requests

Mean stages of the typical writes (45th to 55th percentile) and of the slowest 1%, at the entry replica. `apply` and `answer` were at most 0.1. The generator saw 2 to 3 ms more than the replicas in the steady state.

| Writes | Total | queue | retry | forward | key_wait | load | batch_wait | stream_travel | slot_wait | segment_put | fallback_wait and root_put | head_put |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady, typical | 46.9 | 0.1 | 0 | 0.8 | 0 | 0 | 6.7 | 0.7 | 0.4 | **38.0** | 0 | 0 |
| Steady, slowest | 85.0 | 0.2 | 0 | 0.8 | 0 | 0 | 11.3 | 0.8 | 1.9 | **70.0** | 0 | 0 |
| Deploy, typical | 50.8 | 0.6 | 0 | 2.6 | 0 | 0.1 | 5.9 | 1.5 | 2.1 | **37.8** | 0 | 0 |
| Deploy, slowest | 107.1 | 2.7 | 0 | 13.4 | 4.3 | 0 | 10.8 | 5.1 | 6.5 | **56.8** | 6.7 | 0.6 |
| Deploy, waited for a key, typical | 64.7 | 0.9 | 0 | 5.8 | 8.3 | 0 | 4.9 | 1.5 | 2.5 | **37.9** | 0 | 2.7 |
| The same, slowest | 149.1 | 2.5 | 0 | 25.7 | 41.0 | 0 | 6.8 | 2.9 | 4.5 | **52.2** | 6.8 | 6.6 |
| Writer's kill, first second, waited for a key, typical | 91.6 | 1.3 | 0 | 3.4 | **50.8** | 0 | 0 | 0 | 0 | 0 | 0 | 36.0 |
| The same, slowest | 255.5 | 17.0 | **79.9** | 38.2 | 59.5 | 0 | 0 | 0 | 0 | 0 | 0 | 60.9 |
| A third, slowest of that second† | 1,146 | 52 | 297 | 187 | **499** | 0 | 0 | 0 | 0 | 0 | 0 | 111 |

### Phases

| Phase | Replicas | Half | 90% | Last | Limit | The last one |
| --- | --- | --- | --- | --- | --- | --- |
| Start until ready | 28 | 3,662 | 4,531 | 4,724 | Not counted: it is CPU time, at 237% of a core | Like the others, 228% |
| Drain of 9,400 keys | 32 | 13,364 | 13,449 | 13,490 | 3,300 | 10,798 keys; 63% of a core. It waited for its own pacing, like all |
| Join, until its last key | 11 | 26,825 | 40,288 | 43,923 | None | It got 46 keys by its join. Drains fill a joiner first, so this phase means little when a restart begins every 4 s |
| A survivor has all keys of a killed replica | 15 | 4,572 | 4,906 | 4,963 | 230 | 354 keys against a mean of 333; 100% of a core against 88% |
| The same after 5 of 16 | 11 | 9,207 | 9,551 | 9,634 | 760 | 2,259 keys against 2,275; 127% against 124% |

These limits use the 192 transfer permits of a replica, and means of 34 for a put and 19 for a GET. A drain has 49 rounds of two puts. A recovery has the 90 of its seal, and then 2 or 12 rounds of a head's GET and put, plus one commit.
Keys without a request move at a paced rate on purpose: no write waits for them, since a write starts its key's takeover at once.

### The machine

In percent of its 32 cores, and for the mean replica in percent of one core. Replicas keep nothing on disk; the I/O wait is the emulators'.

| Period | User | System | Softirq | I/O wait | Stolen | Idle | Replica process | Its protocol thread | Its collector | Sent to peers; to the store, kB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady | 16.7 | 5.4 | 3.3 | 0.1 | 0.1 | 74.4 | 43 | 24 | 0.1 | 439; 1,155 |
| Deploy | 46.5 | 8.8 | 4.7 | 1.0 | 2.1 | 36.9 | 106 | 40 | 0.8 | 1,309; 2,067 |
| 10 s after the writer's kill | 27.0 | 6.0 | 3.3 | 0.2 | 0 | 63.5 | 66 | 29 | 0.2 | 468; 1,393 |
| 10 s after a third | 39.9 | 8.2 | 4.0 | 0.7 | 0.1 | 47.1 | 114 | 41 | 0.9 | 625; 2,566 |

### The largest gaps

1. **After the loss of a third, writes wait for takeovers**: 5.4 times the limit. Half a second is `key_wait`, and 240 ms are queues in `forward` and `queue`.
2. **A steady write waits for the store**, and the machine is three quarters idle. Of its 17 ms above the limit, 7 are the commit interval, and 8 are a put slower than an empty one. Replicas send 1.2 KB to the store for each write, or 140 KB for each segment, and the model adds 0.15 ms for each KB.
3. **A deploy's tail is queueing, not the handoff.** Against the steady state, the slowest 1% gain 13 ms in `forward`, 9 on the way to and at the writer, and 7 in roots, but only 4 in `key_wait`. New JVMs raise a replica's mean CPU time from 43% to 106%.
4. **No phase has a long tail on one machine**, apart from the join. The last replica is within 5% of the 90th percentile, and the phases' lengths are set by pacing.

### A wrong guess

With the default two generator threads, the generator saw a p99 of 901 after the loss of a third, and the replicas only 325. That suggested that most of the failover was the benchmark's own.
The generator did lag by 210 to 264 ms in those seconds, when every waiting write needs a connection of its own. But it thereby delayed the writes that would have queued in the replicas. With eight threads, its lag was 21 ms, the other keys' p99 fell from 1,106 to 668, and that of the killed replicas' keys only from 1,360 to 1,204.

## 100 replicas on separate machines, ce3f0da2

**This is a quarter of the full size.** A run of 400 [could not be measured](separate-machines-0.3.md#runs-f-to-h), and 100 was the largest fleet that was still available.
It is run H there: 37,500 single HTTP events a second to 500,000 Zipf keys for 273 s, with 32 restarts, two kills, a pause and the loss of a third. None of its 10.2 million writes failed, and all totals were exact.

### Requests

The limits are those above, plus 2 ms for each of four round trips: to the entry replica, the holder, the stream writer and the store. Those of a failover add the same 8 ms.

| Write | Limit p50; p99 | Measured p50; p99 | Ratio |
| --- | --- | --- | --- |
| Steady | 38; 108 | 77; 140 | 2.0; 1.3 |
| In the deploy | 38; 108 | 89; 224 | 2.3; 2.1 |
| To a key that changed its owner | 38; 108 | 98; 274 | 2.6; 2.5 |
| Blocked by a handoff | 72; 163 | 114; 447 | 1.6; 2.7 |
| To a killed replica's keys, first second | ; 233 | 104; 565, and 118; 590 | ; 2.5 |
| To a paused replica's keys; the limit includes 1 s of tolerance | ; 1,233 | 121; 1,360 | ; 1.1 |
| To the keys of a killed third | ; 233 | 1,409; 3,211 | ; 14 |

| Writes | Total | queue | retry | forward | key_wait | batch_wait | stream_travel | slot_wait | segment_put | fallback_wait and root_put | head_put |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady, typical | 71 | 1 | 0 | 6 | 0 | 10 | 4 | 4 | **46** | 0 | 0 |
| Steady, slowest 1% | 150 | 7 | 0 | 42 | 0 | 14 | 17 | 10 | **59** | 1 | 0 |
| Deploy, typical | 81 | 1 | 0 | 9 | 0 | 10 | 5 | 5 | **50** | 1 | 0 |
| Deploy, slowest 1% | 273 | 29 | 0 | **121** | 0 | 18 | 27 | 9 | 61 | 8 | 0 |
| Deploy, waited for a key, typical | 125 | 3 | 3 | 30 | 20 | 6 | 8 | 6 | **44** | 1 | 4 |
| The same, slowest 1% | 552 | 28 | 2 | **364** | 63 | 11 | 18 | 7 | 52 | 0 | 7 |
| A third, first second, waited for a key, typical | 1,461 | 39 | 224 | 210 | **870** | 7 | 7 | 2 | 14 | 0 | 63 |
| The same, slowest 1% | 3,629 | 48 | 56 | 641 | **2,706** | 21 | 8 | 1 | 9 | 1 | 133 |

### Phases

Times in seconds. The shares are percentages of the machines' cores until 90% had finished. A replica is pinned to half of its machine's cores, and the network's tunnels use any, mostly as system time.
"Sending" is system and softirq time. The disk took at most 0.2%. An idle replica waits for requests, the store and, in a drain, join or recovery, its own pacing.

| Phase | Replicas | Half | 90% | Last | Limit | Computing | Sending | Stolen | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Restart until ready | 32 | 7.0 | 9.8 | 11.1 | CPU time: 92% of its core | 40 | 12 | 5 | 44 | Slower machines. The last had 27% stolen, and the next two a full core |
| Drain of 5,600 keys | 32 | 12.7 | 13.3 | 13.6 | 2.0 | 24 | 27 | 8 | 42 | No tail: all follow their pacing |
| Join, until its last key | 32 | 85 | 150 | 191 | None | 21 | 22 | 13 | 44 | Pacing on a busy core. Two of the last three had 46% stolen |
| A survivor has a killed replica's keys | 99 | 1.6 | 2.8 | 3.6† | 0.2 | 21 | 20 | 19 | 40 | More work: 115 keys against a mean of 55, with 40% stolen |
| The same after a pause | 97 | 2.3 | 2.9 | 4.8 | 1.2 | 20 | 19 | 20 | 41 | 111 keys against 57, with 50% stolen |
| The same after a third | 68 | 42 | 45 | 46 | 0.8 | 27 | 22 | 20 | 32 | No tail: all are paced at about 60 keys a second |

† The report says 46 s, because one survivor took a single further key that late, during the loss of the third. That was not traced.

### What stands in the way

1. **The tail is on the machines whose host withholds their cores.** The mean replica machine lost 12 to 18% of its time, and single ones over 50% for minutes. In the deploy, two restarted replicas on such machines were the entry of a quarter of the slowest writes,
   whose `forward` stage was 121 ms against 9. Withdrawals began 185 times, but never in those two after their restart. The likely cause is that only a joined member withdraws, and their joins took three minutes. Nothing repeats a slow forward through another replica.
2. **Sending costs as much as computing**: about 900 peer messages a second for each replica, and 20% of the machine against 18%. A forward is one packet each way, since 375 writes a second to 99 peers leave nothing to batch. Only callers that know the owner would save them.
3. **After the loss of a third, writes wait for takeovers**, for up to 2.7 s. [saturated-survivors.md](../decisions/ownership/saturated-survivors.md) has the profile and the next design.
4. **The handoff itself is not the tail.** Keys that did not move had a p99 of 223 ms in the deploy, against 274.

## 400 replicas on separate machines, c0f3bc44

[That run](separate-machines-0.4.md) precedes the changes of 0.4.0 for speed. The limits are those for 100 replicas. The stages cover all generators' writes, and the percentiles those of the 29 that were not saturated.

### Requests

| Write | Limit p50; p99 | Measured p50; p99 | Ratio |
| --- | --- | --- | --- |
| Steady | 38; 108 | 84; 225 | 2.2; 2.1 |
| In the deploy, before four machines were starved | 38; 108 | 86; 272 | 2.3; 2.5 |
| To a key that changed its owner then | 38; 108 | 106; 379 | 2.8; 3.5 |
| Blocked by a handoff then | 72; 163 | 155; 1,196 | 2.2; 7.3 |
| To a key that changed its owner, in the whole deploy | 38; 108 | 130; 7,897 | 3.4; 73 |
| To a killed replica's keys, first second | ; 233 | 86; 291 | ; 1.2 |
| To a paused replica's keys | ; 1,233 | 106; 2,605 | ; 2.1 |
| To the keys of a killed third | ; 233 | 1,425; 3,441 | ; 15 |

| Writes | Total | queue | retry | forward | key_wait | load | batch_wait | stream_travel | slot_wait | segment_put | fallback_wait and root_put |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady, typical | 76 | 1 | 0 | 8 | 0 | 0 | 10 | 4 | 5 | **48** | 0 |
| Steady, slowest 1% | 208 | 10 | 0 | **72** | 0 | 0 | 15 | 24 | 9 | 59 | 18 |
| Deploy before the starvation, slowest 1% | 266 | 15 | 0 | **111** | 1 | 0 | 20 | 35 | 8 | 52 | 24 |
| The same, waited for a key, typical | 148 | 4 | 6 | 34 | 29 | 0 | 7 | 8 | 7 | **50** | 2 |
| Whole deploy, slowest 1% | 825 | 24 | 147 | **292** | 23 | 3 | 118 | 33 | 7 | 42 | 138 |
| The same, waited for a key, slowest 1% | 9,150 | 3 | **7,542** | 951 | 627 | 3 | 17 | 1 | 0 | 1 | 6 |
| A pause, first second, waited for a key, typical | 1,936 | 2 | 592 | 11 | **1,262** | 0 | 9 | 6 | 10 | 45 | 0 |
| A third, first second, waited for a key, typical | 1,450 | 26 | 214 | 191 | **877** | 20 | 29 | 17 | 7 | 40 | 28 |
| The same, slowest 1% | 3,853 | 36 | 190 | 924 | **2,234** | 183 | 144 | 38 | 5 | 55 | 44 |

### Phases

Times in seconds, and shares as for 100 replicas. The disk took at most 0.04%.

| Phase | Replicas | Half | 90% | Last | Limit | Computing | Sending | Stolen | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Restart until ready | 32 | 10.3 | 15.5 | 18.5 | CPU time: 81% of its core | 36 | 19 | 8 | 38 | The last had 47% stolen |
| Drain of 5,100 keys | 32 | 13.6 | 16.6 | 19.5 | 2.0 | 23 | 24 | 9 | 45 | The last three ended while four machines were starved |
| Join, until its last key | 32 | 110 | 164 | 174 | None | 24 | 26 | 9 | 42 | Pacing, at 30 to 40 keys a second |
| A survivor has a killed replica's keys | 297 | 0.7 | 0.9 | 1.8 | 0.2 | 23 | 23 | 7 | 47 | Joiners with 19 to 58% stolen, and two to four times the keys |
| The same after a pause | 391 | 3.4 | 3.5 | 4.1 | 1.2 | 23 | 22 | 13 | 42 | No tail: all waited for the paused replica's log |
| The same after a third | 263 | 46 | 50 | 101 | 0.8 | 35 | 27 | 9 | 28 | All are paced at 58 keys a second. The last is a joiner |

### What stands in the way

1. **A starved replica keeps its keys.** Four machines lost 60 to 85% of their time for 20 s. Their replicas withdrew and lowered their weights, but a planned handoff needs the holder's CPU, and peers sealed four of them only after 9 to 16 s. That is the whole handoff tail above 400 ms.
2. **The ordinary tail is `forward` and `stream_travel` on machines with stolen time.** Each write passes an entry, a holder and a writer, so one slow machine in a hundred delays three writes in a hundred. Keys that did not move had 270 ms, against 379.
3. **A typical write waits 48 ms for its segment**, where an empty put takes 30. A replica sends 1.1 KB to the store for each write.
4. **After the loss of a third, writes wait for takeovers**, as at 100 replicas, and the other keys' p99 is 1.8 s.

## One machine after the changes of 0.4.0, 98689714

These are three runs on 32 cores that alternated with 0.3.0, with 10 restarts each. No write failed, and all totals were exact. The host withheld 49 core-seconds in the first run of 0.3.0, and at most 4 in the others.

```sh
KEYS=40000 RATE=15000 KEY_SIZE_SCALE=0.01 WARM_UP=15s DURATION=45s benchmarks/failover.sh rolling-restart --request-ids 400
```

| Figure | Limit | 0.3.0 | 98689714 |
| --- | --- | --- | --- |
| Write p50 | 30 | 53; 50; 49 | 50; 49; 48 |
| Write p99 | 100 | 91; 84; 81 | 83; 82; 81 |
| Handoff p99 | 100 | 103; 93; 91 | 88; 86; 85 |
| Blocked writes | | 936; 1,033; 1,047 | 524; 512; 522 |
| Their p99 | 155 | 136; 129; 115 | 118; 123; 120 |
| Cores of replicas and emulators | | 13.1; 12.0; 12.1 | 11.7; 11.6; 11.6 |
| Moves within the period | | 29,142; 33,312; 32,037 | 35,166; 35,085; 34,602 |
| Dollars per million writes | | 0.310; 0.340; 0.330 | 0.352; 0.350; 0.347 |

The median cost is 6% higher, and 10% more keys moved within the period. The stages and phases are those of the second run of 98689714.

| Writes in the deploy | Total | queue | forward | key_wait | batch_wait | stream_travel | slot_wait | segment_put | root_put |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Typical | 47 | 0 | 1 | 0 | 7 | 1 | 2 | **36** | 0 |
| Slowest 1% | 85 | 1 | 2 | 2 | 10 | 1 | 3 | **65** | 1 |
| Waited for a key, typical | 60 | 1 | 4 | 10 | 5 | 1 | 3 | **37** | 0 |
| The same, slowest 1% | 123 | 1 | 4 | **60** | 5 | 1 | 4 | 49 | 0 |

Half, 90% and all of the starts took 3.0, 3.8 and 3.8 s, and of the drains 8.5, 13.3 and 13.4 s. On one machine, the handoff p99 is now within 5 ms of that of keys that do not move, and both wait for the store.

At 5693a55b, three more alternating runs had a handoff p99 of 86, 89 and 88 ms, against 101, 91 and 93 for 0.3.0. The cost was $0.335, $0.333 and $0.342, against $0.325, $0.336 and $0.336. The host withheld 33 core-seconds in the first run of 0.3.0, and at most 11 in the others.

## 400 replicas at half the load, 9d07fb00

[That run](separate-machines-0.4.md#400-replicas-at-half-the-load-at-9d07fb00) has this release's changes together, so it shows no change's own gain. The limits are those for 100 replicas. The first three rows omit the saturated generator.

| Write | Limit p50; p99 | Measured p50; p99 | Ratio |
| --- | --- | --- | --- |
| Steady | 38; 108 | 78; 182 | 2.1; 1.7 |
| In the deploy | 38; 108 | 78; 219 | 2.1; 2.0 |
| To a key that changed its owner then | 38; 108 | 100; 582 | 2.6; 5.4 |
| To a killed replica's keys, first second | ; 233 | 475; 1,131 | ; 4.9 |
| To a paused replica's keys | ; 1,233 | 102; 1,409 | ; 1.1 |
| To the keys of a killed third | ; 233 | 1,655; 14,287 | ; 61 |

| Writes | Total | queue | retry | forward | key_wait | load | batch_wait | stream_travel | slot_wait | segment_put | fallback_wait and root_put |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Deploy, typical | 71 | 1 | 0 | 7 | 0 | 0 | 10 | 5 | 5 | **43** | 1 |
| Deploy, slowest 1% | 213 | 8 | 1 | **74** | 1 | 0 | 16 | 31 | 12 | 57 | 12 |
| The same, waited for a key, slowest 1% | 583 | 6 | 155 | 69 | **272** | 0 | 16 | 6 | 5 | 53 | 0 |
| A third, first second, waited for a key, typical | 1,552 | 49 | 343 | 207 | **813** | 18 | 25 | 20 | 8 | 47 | 21 |
| The same, slowest 1% | 9,233 | 43 | **6,550** | 172 | 2,206 | 96 | 97 | 3 | 1 | 6 | 61 |

Times in seconds, and shares of the machines in percent. The disk took at most 0.1%.

| Phase | Replicas | Half | 90% | Last | Computing | Sending | Stolen | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Restart until ready | 32 | 7.6 | 9.9 | 18.9 | 37 | 14 | 4 | 45 | The last two had 17 and 20% stolen |
| Drain of 2,550 keys | 32 | 8.4 | 12.4 | 13.7 | 20 | 20 | 6 | 54 | The last three had 9 to 31% stolen |
| Join, until its last key | 32 | 21 | 43 | 190 | 20 | 19 | 6 | 56 | The last three were cut off later, and joined again |
| A survivor has a killed replica's keys | 398 | 0.5 | 0.6 | 1.3 | 28 | 23 | 10 | 39 | The last had 40% stolen |
| The same after a pause | 393 | 1.5 | 1.6 | 1.7 | 26 | 23 | 6 | 45 | No tail |
| The same after a third | 260 | 28 | 30 | 33 | 41 | 30 | 6 | 23 | No tail: all take 40 to 46 keys a second |

### What stands in the way

1. **The successors of hot keys after the loss of a third.** The hottest key had 53% of the slowest writes, and three keys had 64%. Those writes spent most of their time in retries. In the first second, the machines of the slowest writes were 4% idle, and one emulator lost 56% of its time in that period.
2. **Keys that move outside a drain or join decide the handoff p99.** Those 404 moves had 88% of the writes that the figure counts, so they are hot keys. The logs have 52 assignments of a dominant key, and 51 changes of weight. Keys of drains had 205 ms, like keys that did not move.
3. **The ordinary tail is still `forward` and `stream_travel`** on machines with stolen time.
