# The runs of release 0.3.0

All runs had 16 replicas on an otherwise idle virtual machine with 32 cores, 80,000 uniform keys with `KEY_SIZE_SCALE=0.05`, and 15,000 HTTP writes a second. Latencies are in ms. No write failed, and every total was exact.
"Steal" is the core-seconds for which the machine waited for its host in a run, including its preparation.

## While the commit path changed

One run each, so these show only large effects. The deploys had 15, 20 and 20 restarts.

| Commit | What it adds | Steady p99 | Bracketed handoff p99 | Steal in the deploy | Kill p99 | Third killed, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| d78e5b15 | The stream by default | 96 | 156 | 24 | 1,122 | 1,999 |
| 2622205e | Writes in the head put, the early fence, the choice of writer, 12 ms slots | 78 | 177 | 216 | 434 for a writer, 344 for another | 1,786 |
| 98a9f374 | Huge pages, a shorter relay wait, shared fences | 77 | 189 | 311 | 532 for a writer, with a steal of 246 | 1,171 |

In the last two deploys the p99 of each second was 75 to 110 for the first seven restarts, and then grew to 130 to 360. In the last, the p50 grew from 45 to 70. Steal was the first suspect, but the growth followed the restarts.
Drains use all of the successors' pace, so no joiner finishes, and each write took further hops: see [routing in a quick deploy](../decisions/ownership/quick-deploy-routing.md).

## 04821e5a against 898597de

Alternately, in this order, with the benchmark of 898597de in both builds. Each deploy had 32 restarts and over 10,000 bracketed writes. Only 898597de has a stream writer to kill.

| Figure | Old | New | Old | New | Old | New |
| --- | --- | --- | --- | --- | --- | --- |
| Steal | 52 | 6 | 7 | 72 | 191 | 20 |
| `bracketed_handoff` p99 | 191 | 121 | 184 | 139 | 401 | 121 |
| `handoff` p99 | 175 | 103 | 174 | 121 | 356 | 103 |
| p99 of unmoved keys | 166 | 97 | 167 | 109 | 334 | 97 |
| p99 of the writes that a release blocked | 253 | 192 | 258 | 220 | 553 | 181 |
| Slowest write | 518 | 1,012 | 602 | 569 | 1,106 | 1,114 |
| Replica CPU per write, µs | 903 | 983 | 914 | 1,080 | 1,071 | 954 |
| Heap after a collection, MB | 325 | 396 | 357 | 392 | 323 | 405 |
| Slowest start | 2,458 | 3,248 | 2,563 | 4,163 | 3,474 | 3,120 |
| Kill, first second, p50 | 211 | 98 | 224 | 89 | 228 | 101 |
| Kill, first second, p99 | 664 | 311 | 627 | 287 | 725 | 338 |

- **The handoff p99 misses 100 ms by two parts.** The deploy raises the p99 of unmoved keys from 80 to 97, and bracketed writes add 24. About 7% of the bracketed writes are blocked by a move; see [the trace](../decisions/ownership/deploy-tail.md).
- **The worst seconds follow the 16th restart**, when every replica is a joiner: the p99 is 120 to 200 there, and mostly under 100 before.
- **These deploys measure drains.** They had at most 88 join moves, against 276,000 or more drain moves. A slower deploy, in which joins finish, was not run.
- **Heap, CPU and the slowest write did not improve.** The heap is 35 to 82 MB larger. The slowest writes were not traced; [one cause](../bugs/fixed/ownership/write-waits-at-target.md) shows in the simulator.
- The store's own thread (34ef1475) and the routing change are both new in this comparison, so neither has its own figure here.

## 20,000 fresh simulator seeds

Seeds from 81000000 at b94b91a6 acknowledged 3.5 million writes. None lost a write or applied one twice, and six failed another check.

| Seeds | Cause |
| --- | --- |
| 81001002, 81008931, 81011213 | The symptoms of [a head that is deleted during a takeover](../bugs/fixed/ownership/head-deleted-during-takeover.md), since fixed |
| 81005392 | An edit on a holder whose clock was behind revived a job's run. [Fixed](../decisions/time/clocks.md) |
| 81005380 | The host's clock and the store's were both 10 minutes behind, so a period end was rejected as in the future. The check now accepts the rejection of a period end or event in a run in which both clocks have shown its time as future |
| 81012919 | A replica at its key limit refused a new key, which the check allows. The last attempt timed out first, and the check did not recognize that answer. It now requires the refusal of one further attempt |

## 04821e5a against 80cabaaf

The same method, now with change history, idle keys and adaptive weights on by default. Each deploy had 32 restarts.

| Figure | Old | New | Old | New | Old | New |
| --- | --- | --- | --- | --- | --- | --- |
| Steal | 83 | 14 | 5 | 6 | 5 | 19 |
| `bracketed_handoff` p99 | 193 | 168 | 196 | 154 | 196 | 164 |
| `handoff` p99 | 180 | 164 | 175 | 149 | 171 | 156 |
| Slowest write | 610 | 338 | 696 | 356 | 598 | 545 |
| Replica CPU per write, µs | 932 | 1,045 | 902 | 1,016 | 886 | 1,023 |
| Heap after a collection, MB | 325 | 427 | 334 | 425 | 325 | 430 |
| Fallbacks to root commits | | 338 | | 168 | | 394 |
| Kill, first second, p99 | 860 | 371 | 758 | 285 | 717 | 315 |

The handoff p99 is worse than at 898597de: see [the bug](../bugs/fixed/commit/periods-of-stream-fallbacks.md). The mistake was to turn the history on by default before a run at this size.
Head puts are $0.735 of the deploy's $0.87 for each million writes, and the history's objects $0.009.

## 20,000 fresh seeds at fe5156d6

Seeds from 92000000 acknowledged 3.3 million writes. None lost a write or applied one twice, and two missed a deadline.

| Seed | Cause |
| --- | --- |
| 92003532 | A webhook's second attempt comes 30.8 s after its first, and the check allows 20 s without progress. The first answer had been [refused and dropped](../bugs/fixed/library/refused-answer-dropped.md) |
| 92015118 | A store read has no response. That is the symptom of reads that start over at each checkpoint while a zonal bucket is down; this seed was not traced |

The fixed seed 93 showed that the garbage check was wrong: on tiny pages, merges put new segments for over 2 minutes, and it reported one that was 0.5 s old.
Its first replacement gave such segments no age limit until the replica was idle, which a review found weaker. Each segment now has 2 minutes from its first listing.

## 8f1a0ff6 against 0.2.0

The same method, alternately, with change history on. The order was 0.2.0 first. No write failed, and all totals were exact.

| Figure, in ms | 0.2.0 | 8f1a0ff6 |
| --- | --- | --- |
| `handoff` p99 | 168; 165; 179 | 100; 96; 98 |
| `bracketed_handoff` p99 | 188; 181; 196 | 105; 102; 104 |
| Kill, first second, p99 | 664; 901; 848 | 264; 305; 297 |
| Fallbacks in the deploy | | 19; 3; 0 |
| Dollars per million writes before the deploy, without checkpoints | 0.153; 0.153; 0.155 | 0.072; 0.071; 0.073 |
| Replica CPU per write, µs | 886; 877; 952 | 1,044; 1,079; 1,114 |
| Heap after a collection, MB | 328 to 334 | 464 to 476 |
| Slowest start, s | 2.4 to 2.7 | 3.6 to 4.1 |

The heap figure is an upper bound of the live heap, but is now near the limit of 512 MB. It was not analyzed.

## cf63de5d against 0.2.0, at feature level 2

The same method, alternately. 0.2.0 made the preload by mistake, so cf63de5d almost certainly stayed at feature level 2, without change history, as on the first day after an upgrade. No write failed, and all totals were exact.

| Figure, in ms | 0.2.0 | cf63de5d |
| --- | --- | --- |
| Handoff p99 | 209; 186; 199 | 110; 108; 110 |
| Write p99 before the deploy | 134; 136; 132 | 93; 97; 87 |
| Write p99 in the deploy | 180; 167; 170 | 103; 101; 103 |
| Read p99 | 179; 168; 164 | 107; 103; 105 |
| Slowest write | 680; 758; 635 | 220; 342; 692 |
| Kill, first second, p99 | 803; 676; 684 | 350; 332; 317 |
| The same after a third | | 1,606 |
| Replica CPU per write, µs | 947; 888; 916 | 1,044; 1,017; 1,065 |
| Heap after a collection, MB | 355; 323; 340 | 377; 347; 348 |

## e736f272, with change history

Three deploys on its own preload, without 0.2.0 between them. The first had a contended host. No write failed, and no replica was sealed.

| Figure, in ms | e736f272 |
| --- | --- |
| `handoff` p99 | 102; 96; 97 |
| `bracketed_handoff` p99 | 108; 103; 101 |
| Blocked writes' p99 | 141; 130; 134 |
| Dollars per million writes before the deploy, without checkpoints | 0.076; 0.069; 0.071 |
| Replica CPU per write, µs | 1,120; 1,116; 1,121 |
| Heap after a collection, MB | 356; 358; 374 |
| Slowest start, s | 5.1; 5.0; 5.1 |
