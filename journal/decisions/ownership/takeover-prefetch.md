# Prefetching takeovers during the seal wait

## Problem

The first-second p99 after a partition was 1.45 to 2.15 s, against a target of 2 s. The seal wait could not shrink:
at 400 replicas, stalls of about a second were already sealed without a fault.

All figures are single runs on 14 cores of a shared 32-core virtual machine, with keys at 5% of their size. Most have 7
replicas with the usual 5,000 keys and 375 writes/s each, so a survivor takes 2.5 times as many keys as one of 16.

## Timeline

Temporary log lines timed `partition` on 7 replicas. The takeover phases are the p50 and p90 of the takeovers that began in
the same 100 ms as the seal's arrival.

| Step | Before | After |
| --- | --- | --- |
| First suspicion | at 397 ms | at 322 ms |
| Seal sent; stored | at 1,290; 1,313 ms | at 1,257; 1,282 ms |
| In every view | at 1,366 ms | at 1,297 ms |
| Head read | 50; 130 ms | 0; 0 ms |
| Root, indexes and records | 196; 417 ms | 26; 96 ms |
| Head put | 109; 149 ms | 59; 112 ms |
| Commit | 103; 141 ms | 92; 136 ms |
| First-second p99 | 2.26 s | 1.54 s |

The first three rows differ only by the phase of the pings. The store's latencies explain about 60 ms of reading the log.
The rest is probably code that the JVM had never run, and new connections; no CPU profile was taken. Half a second later the same
phase took 40 ms.

## Choice

A replica whose forwards wait at a suspect names their keys to the successors. Each reads the head and the records saved so far,
and folds them into a head with the stored ETag, as a planned handoff's offer has. After the seal the takeover proceeds as if it
had just read that head: it reads the sealed root and any later records, and puts the head. The order of safety rule 3 is kept, since
the records up to a saved version never change and the put fails if the head has.

| Option | Verdict |
| --- | --- |
| A shorter seal wait, or no last read of the root before the seal | Shortens the tolerated stall. Not built |
| Every replica that suspects a member loads its indexes | Only monitors suspect, and in a large fleet few of them are successors. Not built |
| A cache of run ranges in `LogReader` | The losers of a split keep merging their runs. Not built |
| Hints for any forward that is 500 ms old | Would add reads under overload, so a hint also needs unanswered pings or a reported store loss |
| **Hints, and heads with folded records** | Chosen |

Two smaller changes went with it. The recoverer lists a log's keys in slices, where it used to rank and sort 5,000 in one event. And
successors read up to eight sealed logs directly, so that a split of 16 replicas does not depend on recoverers.

## Results

| Case | Replicas | Before | Without hints | After |
| --- | --- | --- | --- | --- |
| `partition` | 7 | 2.26 s | 2.11 s | 1.54; 1.56 s |
| `partition-split` | 7 | 1.95 s | | 1.52 s |
| `pause` | 7 | | | 1.56 s |
| `power-loss` | 7 | | | 1.56 s |
| `partition-store`, 2 replicas | 7 | | | 2.04 s |
| `kill` | 7 | | | 0.59 s |
| `partition-split` | 16 | 4.33 s | | 1.72 s |
| `partition-store`, 2 replicas | 16 | | | 1.94 s |

The runs with 16 replicas used only the first-tier compiler, and still had too few cores. The earlier of the two splits had a collector
pause of 487 ms, so its figure overstates the gain. The slices by themselves gained nothing above the noise, and the limit of eight
was not measured by itself.

## Wrong guesses and limits

- I expected the recoverer's listing to be the slow tail. Without hints, the reads still took 286 ms at p50.
- **A lost store is the slowest case.** Its seals were stored at 1.43 to 1.67 s, against 1.28 to 1.36 s for silence. A monitor acts on a
  reported stall only at its next tick, and a monitor that has lost the store too keeps its turn. Acting on the ack itself would gain
  100 ms, and shorten the tolerated store stall from 1.2 to 1.1 s, so it was left.
- Requests that entered at the faulty replica get no hint, and read their heads after the seal.
- A hint arrives 0.6 to 0.8 s after the fault, so `kill -9` gains nothing.

## Large fleets

Hints were first turned off above 64 replicas, in a series whose stalls later proved to have [another cause](../membership/slow-replica.md#at-400-replicas). At 400 replicas a pause then took 2.03 s, and a partition 2.15 s.

Turning them on again does not help the Java client. It waits 500 ms before it bypasses a silent owner, and the bypass replica waits another 700 ms before it hints, by which time the seal is due.
So the client sends the hint itself, over the connection that it already has to the successor. It does so for 1.5 s only, since a replica that is silent towards one client is never sealed. A successor accepts 32 keys
of 4 logs in 3 s, which bounds the reads that false suspicions can add.

On 100 machines, three pauses had a first-second p99 of 1.47 to 1.61 s before, and nine had 1.35 to 1.57 s afterwards. In the first run with hints, 1,517 of 1,521 prefetches were used.

A prefetch has since become [a state of the takeover](crash-takeover.md), and also runs after a kill.
