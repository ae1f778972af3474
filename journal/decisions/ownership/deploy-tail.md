# The tail of a quick deploy, traced

## Problem

With 16 replicas on one machine, 15,000 HTTP writes/s and a restart every 4 s, ca03a1c6 had a bracketed handoff p99 of 121 to 139 ms against a target of 100, a write p99 of 98 to 111 ms against 90, and single writes of 0.6 to 1.1 s.

A temporary build recorded, on the machine's one monotonic clock, each call's arrival, forward, append and answer at every replica, and each slot, head put and late timer. All figures of real processes below are single runs of that build.

## Floor

A move blocks its key for the release's commit and the head put, about 85 ms. A write that arrives during the commit waits for the rest of it and for the head put, which saves it. One that arrives during the head put waits for the rest of that and for a commit.
On an idle machine about 3% and 7% of those exceed 100 ms. They are 7% of the bracketed writes, so the bracketed p99 is about 93 ms if the other writes are as fast as without a deploy (calculated).

## What the trace showed

| Observation at ca03a1c6 | Cause | Change |
| --- | --- | --- |
| Every write over 0.7 s was for a key whose target had changed after its grant | The old holder sent it to the new target, which read the head and was refused. After a refusal it read the logs of the old and of the new holder, 0.3 to 0.5 s each | The calls of a released key follow its offer. A refusal leads to a read of the log only if the head still names that log |
| The worst seconds were those in which the last old replicas drained, with up to 11,800 keys | Deadlines were rounded up to the pacer's tick, so a drain moved at most 800 keys/s, and the rest in one burst at its end (read from the code) | The scheduler's timer follows the earliest deadline |
| All 192 permits were in use in those seconds | Grants held them, and lookups waited | A grant's permit delays only paced work |
| Forwards for each write rose from 0.94 to 1.75, and the p99 of the way to the holder from 3 to 56 ms | First attempts went to old members that could not have the key | [Target periods](#target-periods) |
| The commit's p50 rose from 43 to 49 ms as soon as the deploy began | In 62 to 93% of the slots a holder had no batch, mostly one with under 200 writes/s, so the put waited for its tick | A slot waits only for the holders of the previous one |
| The two groups had intervals of 12 and 20 ms, and commits were the largest part of most writes over 90 ms | The smaller group's writes did not pay for more puts | No cost bound on the interval while a member joins or drains: about 25 more puts a second |
| | A tenth of the 2,000 head puts a second were hedged, although a call waits for one in sixty | A handoff's put is hedged for a waiting call, or when it seems lost |

## Target periods

A member receives a key only while no member with a higher score is a target. The [earlier rule](quick-deploy-routing.md) knew only start times, so it took each restarted name to have been absent for all earlier time.
A member record now also has the end of its period as a target, and that of its predecessor, which peers add.

A model of the deploy with 4,000 keys gave the members that a first attempt visits late in the deploy, and the busiest member's share over the mean:

| Variant | Visits | Busiest | Moves for each restart |
| --- | ---: | ---: | ---: |
| Start times only | 1.84 | 3.3 | 9,000 |
| Periods of the members that hold keys | 1.63 | 2.8 | 9,000 |
| **Periods of all names, also of standbys and retired members** | 1.49 | 2.6 | 9,000 |
| That, and a drain in hash order with a published position. Not built | 1.35 | 2.6 | 9,000 |
| Periods, and drains of 4 s in place of 12 | 1.22 | 2.3 | 9,200 |
| Start times only, and joins that finish in 12 s | 1.34 | 2.1 | 11,400 |

## Runs

20 to 22 restarts each. Each row adds to the one before, and changes within a row were not measured separately. Steal is in core-seconds.

| Build | Bracketed p99 | Write p99 | Blocked p99 | Slowest | Forwards, 64 s in | $ per million | Steal |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| ca03a1c6 | 137 | 105 | 228 | 1,040 | 1.55 to 1.65 | 0.82 | 114, with a kill run |
| The first four changes | 99.8 | 93 | 123 | 186 | 1.26 to 1.37 | 0.82 | 15 |
| Trial: drains of 4 s; slots ignore holders under 200 writes/s | 103 | 92 | 143 | 226 | 1.10 | 0.86 | 2 |
| Trial: also a deadline for each batch of a join | 102 | 90 | 135 | 221 | 1.22 | 0.91 | 2 |

**Neither trial was kept.** Short drains save hops, but reach a successor in bursts of up to 180 head puts in 100 ms, and cost 5% more. Joins with deadlines lowered the heap from 369 to 310 MB, for another 6%.
Joins therefore still wait for the end of a quick deploy. The first trial's commit p50 was 3 ms lower, which led to the rule for slots.

With all seven changes, and with other work that had landed by 03bfb112, one run each. No write failed, no replica was sealed, and all totals were exact.

| Deploy | Restarts | Bracketed p99 | `handoff` p99 | Write p99 | Slowest | $ per million | Steal |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Every 4 s | 32 | 100.9 | 94 | 90.1 | 196 | 0.86, against 0.90 | 106 |
| Every 20 s, so that joins run | 3 | 83, of only 831 writes | 78 | 78 | 181 | 0.22 | 5 |
| Every 4 s, Zipf keys | 11 | 123 | 103 | 87 | 224 | 0.56 | 6 |

- **The headline is at its two targets, not under them.** What remains is the way through young JVMs: the p99 to the holder is 24 ms against 3 without a deploy, and the compilers take 0.3 to 0.7 cores of each replica in its first half minute.
- **Zipf keys miss.** A few moves of hot keys make most bracketed writes. Those that arrive during the head put waited 60 ms for it at p90, against 38 with uniform keys. The presumed cause is the size of a hot key's head, which has all its logged writes.
  A checkpoint before the release would shrink it; that was not tried.
- Successors still get bursts of up to 170 head puts in 100 ms late in a deploy. Their cause was not traced.

## After a kill

Hints were paced like background work. In a trace of three replicas on a busy machine, none of the slowest takeovers had started its prefetch by the seal. Commit 35c28898 started a prefetch at once if the holder refused connections.
**That showed no gain in the p99.** A killed writer had 313 and 268 ms before and 297 ms after, in one run each. A third had 1.09 s, against 1.17 s earlier.
In the simulator the p50 after the loss of a third fell from 282, 254 and 192 ms to 265, 199 and 187, and its p99 did not move.
It is reverted: with it, a survivor at its memory limit let a write time out that it should have refused (`SurvivorMemoryTest`). The memory that the prefetches hold is the likely cause; that was not traced.

| Step, in ms after the first refused connection | A killed writer | A third |
| --- | --- | --- |
| The seal's put starts | 45 to 51 | 47 to 55 |
| The first survivor has the seal | 78; 124; 135 | 160 |
| The sealed root is read | 25 to 40 later | |
| The slowest takeovers' head read; records; head put | 30 to 50; 35 to 50; 30 to 75 | 120 to 150; 70 to 100; 140 to 170 |

Writes sent up to 100 ms before that refusal wait too, so the floor of the first ones is about 250 ms.
Nearly every survivor's protocol thread stalled for 15 to 50 ms at about 70 ms, just after it had read the dead log's root, and some again after the sealed root. The next step is a profile of those stalls; parsing the indexes with cold code is the suspect.
After the loss of a third, store requests take three to six times their latency, so the survivors' CPU is the limit, as [before](mass-failure.md).

## One put for a handoff

| Option | Judgement |
| --- | --- |
| Release a key just after its write | With Poisson arrivals the next write is as likely to be blocked. Not built |
| Release only keys that have been quiet for a second | Blocks as many writes, and removes them from the bracketed series. That would improve the figure and not the system |
| Offer before the release is saved, if all writes are | Removes the writes that wait for the release, which are the faster half: p99 115 ms for both halves, p50 56 against 66. It gives up rule 2. Not built |
| Commit beside the head put | A log would have records of a round that may never start. Not built |
| Reserve the round while the holder serves, and offer once all writes are saved | The only design that blocks no write of a quiet key. It needs [reserved rounds](reserved-rounds.md), which only zonal streams use, and with the offer after the release |

## Wrong guesses

- That over 40% of the bracketed writes are blocked. That was the ratio of two counts: five of six blocked writes are not bracketed.
- That the two serial puts were the gap. The blocked writes were slow because they took wrong paths.
- That a shorter drain would help, since the fleet moves as many keys a second either way.

## With the change history

[Smaller segments](../commit/segment-size.md), [a shorter change of writer](../commit/writer-choice.md#the-gap-of-a-move) and [reserved rounds for large heads](reserved-rounds.md#large-heads-on-the-regional-bucket) give these figures, in one traced run each. No write failed.

| Keys | Restarts | Bracketed p99 | `handoff` p99 | Write p99 | Slowest | $ per million | Steal |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Uniform | 32 | 101.4 | 95 | 91.6 | 281 | 0.88 | 36 |
| Zipf | 17 | 101.9 | 96 | 90.6 | 217 | 0.71 | 2 |

Both miss 100 and 90 ms by 1 to 2 ms. Of the writes over 90 ms, two thirds spent most of their excess in the commit, and most others on hops through young JVMs. The uniform run had one second in which the commits of
seven replicas took 150 to 190 ms, without a stall of over 25 ms. Its cause was not traced.

**Joins that wait do hide load.** A joiner's proposals queue behind the drains' and share their pace, so in this deploy 8 keys moved in joins, and a replica held up to 11,500 keys, against a mean of 5,000.
With spare cores that costs a few milliseconds:

| Write p99 at the replicas, by the holder's keys | 3,000 to 6,000 | 6,000 to 9,000 | More |
| --- | ---: | ---: | ---: |
| Not restarted yet | 80 | 82 | 88 |
| Restarted | 89 | 88 | 95 |

A full old replica is as fast as a young one with its share, so moving those keys would gain nothing, as the trial above showed. Replicas without that headroom need a slower deploy.

**Head puts are $0.73 of a deploy's $0.88,** at one for each move and 1.75 moves for each key and pass. A restart under the same name takes a key away and back, and here each key is written every 5 s, so it needs a holder in between. No mechanism was found that saves those puts.
