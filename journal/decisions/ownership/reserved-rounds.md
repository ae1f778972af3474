# Reserved rounds

## Problem

With zonal buckets a commit takes about 19 ms, but a planned handoff still blocked its key for a commit and a regional head put. In the simulator the p99 of bracketed writes was 47 to 48 ms, against 28 ms for all writes and a target of 30.

## Floor

| Handoff | A blocked write waits for | Regional puts for each move |
| --- | --- | ---: |
| Head put by the successor | The rest of the release's commit, and the head put; or the rest of that put, and a commit | 1 |
| Reserved round | The rest of the release's commit, a hop, and a commit | 1 |

The head put only moves before the release, and to the holder. A key is blocked for one zonal commit, so a blocked write takes at most two.

## Options

| Option | Judgement |
| --- | --- |
| Heads in the zonal buckets | A quorum has no compare-and-swap, and every reader of a key would depend on three more buckets |
| Hedge the head put | Already done for a waiting call. The median of a regional put is above the target by itself |
| The head keeps the holder's round and adds a reserved one, which a later checkpoint cancels | The first design. Every user of a head must choose between two rounds for as long as that head lasts, up to six hours, and cancelled rounds need a counter. Page collection must ignore the reserved round |
| The same, and the successor puts an ordinary head in the background | Shortens that state, for a second put, which would double the $1.00 per million writes that moves cost in the deploy below |
| **The head is that of the next round, and names its predecessor. Nothing cancels it** | Chosen. Once the acquire is saved it is an ordinary head: a store read needs one log, and recovery, checkpoints, page collection and erasure are unchanged. Only a log that does not list the round leads to the predecessor |
| Offer before the release is saved | Would block no write of a quiet key, but gives up rule 2. Not built |

Since nothing cancels a reservation, the holder never publishes another page, so collecting its round's unreachable pages early is harmless.

A store read starts with the reserved log, which is unsafe by itself: the successor can acquire, and the holder drop the key, between the two reads. The reader notices that, because the predecessor's log then lacks the listing, and reads the reserved log again.

The model shows that a seal of the holder could start the reserved round, as long as no checkpoint cancels one. That would save one put in a rare case, and was not built.

## Results

Simulated with `simulate --deploy 18 --zonal`, before and after, one run for each row. Times are in ms. The first three rows have 1,000 keys for each replica, 4 restarts and a warm-up of 4 s.

| Seed, CPU scale | Bracketed writes | Bracketed p99 | `handoff` p99 | Slowest `handoff` write | Puts |
| --- | ---: | --- | --- | --- | --- |
| 21, 0.1 | 1,218 | 53; 31 | 32; 28 | 113; 48 | 11,001; 10,894 |
| 22, 0.1 | 1,142 | 49; 30 | 32; 28 | 122; 43 | |
| 23, 0.1 | 1,151 | 53; 30 | 32; 28 | 97; 44 | |
| 299668492736, 0.1 | 429 | 47; 33 | 29; 29 | 118; 164 | 84,070; 83,963 |
| 11, 0.5, 2 restarts | 114 | 47; 45 | 40; 38 | 103; 69 | 21,441; 21,429 |
| 12, 1, 2 restarts | 96 | 61; 73 | 50; 51 | 96; 219 | 22,693; 21,688 |

**The bracketed p99 is at its target, not under it.** It is 2 to 4 ms above that of the other writes. Without spare CPU there is no gain, and the slowest write was slower; that was not traced.
The fourth and fifth rows precede the CPU rule below. Real processes and Zipf keys were not measured.

## What it costs

- **The holder pays the CPU of the put.** A drain's puts were spread over the fleet and a join's fell on the joiner; now it is the reverse. With `--cpu-scale 0.5` a drain went from 10.7 to 12.9 s, and the joiner was at its CPU target for 2 s in place of 8.
  With `--cpu-scale 1` the draining replica was 82% busy against 47%. A holder therefore reserves nothing while its deadline forces moves beyond the free CPU, which brought that to 55%.
- **A lost first offer costs a second put,** and skips a round. So do over 64 KiB of writes during the put, and a full send window.
- **An unstarted round needs its successor or that log's seal.** Another replica that gets the key's offer redirects it. That successor [takes the key even with a full heap](../../bugs/fixed/ownership/full-successor-drops-reserved-round.md).

A key that is unloaded, in a checkpoint, or has over 1 MiB outside its pages moves as before. So does one whose round began below feature level 3.

## Wrong guesses

- That the acquire's copies needed no code of their own. If the successor's first write is too large for a batch, the acquire was an empty record, which would have hidden the predecessor's last writes. It now has the copies alone.
- That the move of the put was neutral for CPU. See above.
- That a repeated offer could be tested by resending its message. The peer transport dropped it, and the mutant without the token check survived.

## Large heads on the regional bucket

With Zipf keys, most bracketed writes are those of a few hot keys. Such a key has up to 512 KB of logged writes, which about double its head put, and its writes waited for that put.

| Option | Judgement |
| --- | --- |
| A checkpoint before the release | Costs further puts, and writes id pages that the successor has not loaded. Not built |
| Reserve every round | Moves all head puts of a drain to one core, and a small head is no slower than a commit. Not built |
| **Reserve the round of a key with 32 KB or more outside its pages** | Chosen. It needs no further put and no new rule. Every grant now has a token, and the holder decides |

Real processes over HTTP, one run of each; times in ms.

| Fleet | Build | Bracketed p99 | Blocked writes | Their p99 |
| --- | --- | ---: | ---: | ---: |
| 4 replicas at 2,500 writes/s on six shared cores, 4 restarts | Without | 262 | 432 | 369 |
| | With | 145 | 168 | 168 |
| 16 replicas at 15,000 writes/s, 17 restarts | With | 102 | 1,243 | 148 |

The large fleet reserved 180 rounds in 120,000 moves. It had [123 ms](deploy-tail.md) before, in a build that also differed in other ways.
