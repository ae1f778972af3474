# No repetition of a slow forward

## Problem

On separate machines the slowest writes spend most of their time in `forward`, and [the handoff p99 follows them](../../measurements/where-the-time-goes.md). A forward is resent only after 1.5 s, and a batch gets a root after 150 ms.
The question was whether an earlier repetition on another path would shorten that tail.

## What the slowest writes wait for

The sampled writes of the first 80 s of the deploy of 400 replicas at c0f3bc44, before four machines lost most of their CPU. At the entry replicas the p50 was 76 ms and the p99 172 ms.
A replica counts as slow in a second if its host took over 30% of the machine, or if over 8% of its writes to cold keys spent more than 50 ms in `forward`. A hot key has at least 150 writes a second.

| The slowest 1%, by their longest stage | Share | Could another path help? |
| --- | ---: | --- |
| `forward`, with a slow holder | 30% | No: only the holder can apply the write, and a copy adds to its backlog |
| `forward`, with only a slow entry replica | 13% | No: that replica would have to send the copy, and read the answer |
| `forward` of a hot key, with neither | 11% | Partly: a relay, the pacing of its link, or the holder's queue |
| `forward` of a cold key, with neither | 1% | Yes: a slow member on the route of a moving key |
| Another stage | 45% | A root, if the stream writer is slow. Its machine had over 30% stolen for 3% of these writes |

| Bound, from the same samples | p99, ms |
| --- | ---: |
| As measured | 172 |
| Without the 32 keys that had over 300 writes a second, and so without their relays | 171 |
| If no forward took over 50 ms unless its entry or holder was slow, as with a perfect repetition | 167 |
| If no commit took over 110 ms from the holder's send, as with a perfect earlier fallback | 163 |
| Only writes whose entry, holder and writer had at most 30% stolen | 149 |
| The same, and without those 32 keys | 138 |

The simulator agrees. In `simulate --deploy 48 --restarts 8 --restart-interval 5s --entry http --cpu-scale 0.7 --stolen-time 0.15 --warm-up 10s --keys-per-replica 3000 --seed 2`,
a saturated member that only passed the request on explained 15% of the slowest 2% of the writes near a move. Most others had a saturated entry replica, holder or writer that had not withdrawn.

## Decision

**Neither repetition was built.** Each could gain at most 9 ms, and would add packets or roots just when a machine is short of CPU. The work has to leave the slow machine, which [withdrawals and weights](yielding.md) decide.

The moves that follow such a decision were in the order of the keys' takeovers, so the few keys with most of the requests stayed for half of the time on average. **A replica with a reduced weight now proposes its busiest keys first.**
Simulated, 20 replicas with 4,000 keys each, HTTP and Zipf keys, 0.7 times the reference costs; one replica keeps a twelfth (seed 1) or a sixth (seed 2) of its core for 30 s:

| Seed | Writes over 300 ms, before; after | Those after the reduction | Writes over 1 s |
| --- | --- | --- | --- |
| 1 | 2,270; 1,379 | 1,540; 649 | 1,399; 684 |
| 2 | 2,343; 1,428 | 1,465; 550 | 0; 23 |

In seed 2 the replica also kept its log, which it had sealed before. In six further runs no weight was reduced, since a withdrawal sufficed or the log was sealed first, and the order had no effect. Real processes were not measured.
The same order in a drain gave bracketed p99s of 111, 89 and 100 ms against 106, 97 and 108, which is within the noise, so drains keep theirs.

## What stands in the way of 130 ms

- **The ordinary write.** Without stolen time and the hottest keys its p99 is already 138 ms, of which a segment's put has 46 ms at the median and 89 at p99. On 16 replicas a handoff adds 4 to 7 ms to the p99.
- **Moves that a slow holder causes.** In that deploy 41,000 of the 47,000 bracketed writes followed a weight, a pin or a seal, and not a restart. They were slow before the move, so the handoff p99 measures how late a starved replica gives its keys up.
