# A benchmark of a fleet that has run for a month

## Problem

The benchmark flattered a deploy. Its keys had no request ids, so a move read no filter. Its restarts were serial, so a
slower drain lowered their rate and looked better. Eight restarts gave a handoff p99 anywhere from 223 to 354 ms. An
experiment on 100 machines needed a patched generator to tell drains from joins, and lost three runs to its own harness.

## Drains, joins and blocked writes

A client sees only a round in an answer. With overlapping restarts, the time does not tell the cause.

| Option | Drain or join | Blocked writes | Works with an older commit |
| --- | --- | --- | --- |
| Counters in the replicas | Yes | Yes, without the client's latency | No |
| Recompute the placement from the restart times | Wrong for a rarely written key that has left and not yet returned | No | Until the placement changes |
| **The emulator's audit trail** | Yes: each head put has its time and its replica | Yes: sent before that put, answered at the new round | Yes |

Only the last was built. In both runs on 100 replicas, the trail's moves equalled the round changes that the clients saw
(359,639 and 353,848), and none lacked a cause. It assumes that a takeover puts the head, and clocks that agree.

About 90 writes per restart are blocked, against 61 bracketed ones. Their p99 was 424 and 358 ms, where the bracketed p99 was 293 ms:
most bracketed writes are ordinary writes near a move. Every blocked write is counted, whatever its key's rate.

## Request ids

A day at 375 writes/s on 5,000 keys is 6,480 ids per key, which doubles the store to 200 GB for 100 replicas. Each move now makes 1.01
page GETs of 15 KB. I expected a worse handoff p99. It was 293 ms, against 281 and 313 ms in the earlier experiment without ids and with keys of a
twentieth of the size. The p99 of all `handoff` writes rose from 217 and 234 to 262 ms; the two changes were not measured separately.

The other 34 days are left out. An import puts all ids into recent runs, so their filters would all be loaded, which no real key does.

## One command per run

A run was seven commands on every machine, with a start time typed in. Now the machines meet at barriers, which are objects in an emulator on
machine 0. Using the measured store would have counted their polls as cost. A Java agent would have taken memory and CPU on one-core
machines; with `curl`, a replica machine polls nothing in the measured period, except while it waits for its replacement.

| What went wrong before | Now |
| --- | --- |
| The start time passed before the command arrived | Machine 0 chooses it at the last barrier |
| Replicas of the previous run superseded the new ones | Each command first stops what its machine has left, and a barrier follows |
| A wait for a lost machine, or for a failed generator, never ended | Every wait has a timeout and watches its process, and a failure stops all machines |
| Over 12 joins a minute at 100 replicas are routed as a cold start | Such an interval is refused |
| The first write to every key overloaded the emulators, and replicas were sealed | It pauses while a write is older than 0.7 s |

## What failed

- **Preloading from every machine with 64 imports each** put 576 on each emulator. Puts timed out after 3 s, and the preload failed
  within a minute. With 48 per emulator it had no timeout, and stored 200 GB in 204 s.
- **A smaller window for the first write** was my first fix, and was not enough: with 512 per emulator, 14 replicas logged store timeouts and
  407 attempts ended unknown. A window collects at the slowest shard, whatever its size. With the pause, and with four HTTP threads per
  emulator in place of one, there were none, and the pass took the same 61 to 63 s. The two changes were not measured separately.
- **A replacement every 2 s on one machine** would have fitted 30 restarts into a minute. On 16 replicas, on a machine with a load average of 34 to 52,
  c3e1efa fell behind: drains took up to 23 s, and 348 of 118,668 moves were joins. At 3 s it was 15 s and 11% joins; at 4 s, 8 s and
  25%. The default is 4 s, so a two-minute run has 15 restarts. An idle machine was not available.

## Older commits

`--replica-launcher` runs old replicas under today's client and store reader, which stops working with each new format or handshake.
`build-distribution.sh` instead compiles today's `bench` and `load` packages against the old jars, and replaces those classes. Copying the
sources into the old tree would also have needed the old chaos and simulation code to compile against them.

## Page GETs on a store of format 1

A store that c3e1efa had preloaded cost about 3 more page GETs a second per replica. They come from the benchmark's 1% of owner reads.
One replica with 5,000 keys made 185 page GETs in 30 s on such a store, 76 and 85 on one that the new build had preloaded, and none on either with `--reads 0`.
By the code, a read looks for meters under the ledger's prefix and without it. In a key of format 1 those names fall in the first and the last leaf, and in a new key both in the last.
