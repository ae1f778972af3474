# Hot keys

## Problem

With HTTP through any replica and Zipf keys, 100 machines had three times the p99 of the Java client with uniform keys. Eighty replicas on one machine did not show it.
The simulator does, since it charges 180 µs for each packet:

```sh
./orgledger simulate --deploy 100 --restarts 0 --keys-per-replica 100 --entry http --distribution zipf --warm-up 22s
```

The busiest key gets 2,800 writes/s there. Each forward costs its holder two packets and two items, 410 µs, so that key alone needs more than a core.

## Options

p99 in ms of a period of 5 or 6 s, after 20 s or more of load, for seeds 1, 2 and 3. One run each, on builds that differ in details. The empty cells were not run, or did not end in time.

| Design | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| For comparison, the Java client with uniform keys | 101 | 103 | 102 |
| For comparison, HTTP with uniform keys and weights | 225 | 126 | |
| No change | 346 | 627 | 730 |
| Owner hints: a proxy sends every request to its key's holder. With weights | 9,584 | 26,558 | 36,634 |
| [Weights](weights.md) alone | 182 | | 553 |
| Pacing each link alone | 212 | 237 | 651 |
| Pacing and weights (36cc9c94) | 445 | 216 | 260 |
| Relays alone | 133 | 156 | 472 |
| **Relays and weights** | 181; 232 | 132 | 204 |

- **Owner hints** halve the median replica's load, from 65% to 30%. But they give the hot key's holder the HTTP requests too, which no link combines. They were simulated as an ideal proxy, and not built.
- **Pacing** cannot combine much when a link has 28 forwards a second. It suffices up to 9 members, where it is all that runs.
- **Relays** take each sender's first attempt to one of the members that rank next for the key, the faster of two. A relay is an ordinary hop with a paced link, so its failure costs a resend.
  In the runs with relays above, no write was refused. `HotKeyFleetTest` kills one, and that phase has a p99 of 345 ms.

The holder advertises a hot key by gossip. A hint in each answer would have needed a cache with expiry on every sender, and a second path through the relays.

## The target is missed

These figures precede [load classes](load-classes.md), which also replace the choice of relays by rank.

The target is 1.25 times the first row, about 128 ms. The result is 1.3 to 2.3 times. HTTP with uniform keys is no better, so the rest is not the hot key:
the median replica is 67% busy with packets, several are above 90%, and the slow writes are spread over dozens of holders. Keys and streams were still moving in most measured periods.

With 400 replicas at half the reference load, where the busiest key has 4,600 writes/s, the p99 was 127 to 132 ms. At the full load the three busiest keys timed out, with and without relays.
That run preceded the last three changes below, and was not repeated. One key's 9,000 writes/s take 45% of a reference core as items alone, and the holder's own HTTP share takes half.

## One key

| Load | Result |
| --- | --- |
| Simulated, 100 replicas, 6,000; 9,000 writes/s | p99 127 to 142; 147 to 157 ms, from 3 to 6 s after the start |
| Real, 16 one-core replicas, 10,000 single writes/s for 45 s | p99 101 ms, no refusal. The holder's other keys had 87 ms |
| Real, 3 two-core replicas, 100,000 writes/s in batches | Missed: 83,000 writes/s, with a growing backlog. This preceded the last change below |

At 9b0a0890, with change history, on four cores of a busy machine, one run each:

| Load | Result |
| --- | --- |
| One key on one two-core replica, a closed loop of 15,000 writes in batches | 60,000 writes/s at a p99 of 533 ms, and 19 µs for each. Missed; no profile |
| The same replica with 100,000 writes/s offered to that key | 55,000 writes/s. The generator's retries saturated its core, and writes timed out after 60 s, also those of other keys |
| Two one-core replicas, uniform keys, twice their peak of 34,000 writes/s | 83% of the peak. Refusals had a p50 of 1 ms, a p90 of 7 ms and a p99 of 356 ms. Missed |

## What failed

- **At most 20 ms between packets.** With 36 relays the holder was 97% busy, and the p99 was 183 ms. At 1.5 ms for each link it is 75% busy. That costs 10 ms at 6,000 writes/s.
- **Direct resends, and a relay that never refuses.** They were replaced together with the pacing, and by themselves did not end the next failure.
- **A window of 256 for each link.** After 5 s at 18,000 writes/s, every write timed out, also once the load had fallen to 6,000. The links now share 2,048, and a window reopens after 2 s, not 0.5 s. No write fails, and the p99 is below 500 ms after 9 s.
- **The link's bound of 150 ms for the waiting forwards.** A closed loop of 10,000 writes to one key got 450,000 to 490,000 refusals in 10 s, against 44,000 to 65,000 without a window. With a bound of 1 s it got none, in one run.

## Open

- In a flood through the Java client beyond its holder's capacity, every write timed out in the simulator, and two more replicas became saturated. The client has since got [a window for each replica](../http/send-windows.md), but none for a key.
- Three one-core replicas with a peak of about 60,000 writes/s in batches had a goodput of 35,000 to 60,000 at 400,000 offered, and refusals with a p99 of 95 to 176 ms. Admission for all keys is unchanged.
