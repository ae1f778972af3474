# The stream on a saturated link and a throttling store

## Problem

[On a saturated link the stream failed writes](../../bugs/fixed/commit/stream-saturates-link.md) that root commits alone saved, and it sent a throttling store twice as many puts.

The floor: four replicas at 250 writes/s each produce about 90 KB/s of batches. A stream must upload them once in a segment and once in a run, where roots alone
upload them in every root until a spill ends. So the stream needs less bandwidth than roots, unless it repeats or falls back. It did both when the link was slow:

- A segment repeats all puts in flight, whose number grew with their latency.
- After 150 ms the whole group committed roots of up to 128 KB, continuously, and hedged them.
- A spill took three passes through the link's queue, and the roots grew meanwhile. A segment could even wait for its own batch to confirm the log.

## Decision

Holders stay attached, and each sender of bytes backs off by its own latency. No format or message changes.

| Change | Where |
| --- | --- |
| Above a latency of 100 ms, puts in flight times their latency stay below 400 ms. Only an overtaken put or the newest one is hedged | `SegmentPacer` |
| A fallback root that takes over 150 ms postpones the next fallback by three times the excess, which decays in 15 s | `FallbackBackoff` |
| A root is not hedged while the stream is late too, and a periodic root waits for one running spill | `CommitPipeline` |
| A congested log spills at 32 KB, and a throttled one at 128 KB, attached or not | `RunSet` |
| A read of the root confirms the log for a spill or a segment | `ReadBarrier` |
| Segments keep the put interval of a throttled shard. A throttled root or segment is retried within half of it | `StreamWriter`, `StoreClient` |

A private stream for each holder was not built: it needs new safety rules, and its prototype had a p50 of 1.4 to 2.1 s on these links.

## Results

All simulated. Four replicas at 250 writes/s; each cell has the range of the p50 and of the p99 over four seeds, in ms. No write failed. Roots alone include these changes.

| Link | Duration | Roots alone | The stream |
| --- | --- | --- | --- |
| 4 MB/s | 100 s | 80 to 81; 222 to 239 | 53 to 55; 177 to 205 |
| 2 MB/s | 100 s | 106 to 107; 532 to 609 | 55 to 57; 304 to 461 |
| 1 MB/s | 100 s | 200 to 204; 1,288 to 1,611 | 60 to 63; 659 to 872 |
| 600 KB/s | 100 s | 371 to 384; 1,555 to 1,631 | 74 to 77; 1,148 to 2,469 |
| 350 KB/s | 35 s | 1,108 to 1,357; 2,461 to 2,803 | 246 to 413; 2,390 to 2,902 |
| 280 KB/s | 35 s | 2,631 to 4,780; 8,503 to 18,186 | 1,203 to 1,798; 4,763 to 6,189 |

Before, the stream failed 3,871 to 9,276 writes at 600 KB/s, and roots alone had a p50 of 2.9 to 4.8 s at 350 KB/s. The limit is now near 280 KB/s:
of eight other seeds, one failed 14,466 writes with the stream, and one 138 with roots. The stream's p99 is the first fallback of its group, which nothing predicts.

A store that admits 20 writes a second, three replicas at 375 writes/s, 24 seeds:

| | Put attempts a second | p50 | p99 |
| --- | --- | --- | --- |
| The stream before (4 seeds) | 73 to 78 | 275 to 301 | 1,798 to 2,523 |
| The stream | 21 to 25 | 90 to 110 | 230 to 526 |
| Roots before (4 seeds) | 37 to 38 | 196 to 204 | 639 to 909 |
| Roots | 31 to 32 | 151 to 162 | 453 to 867 |

The p99 of roots had passed 1 s in up to 9 of 16 seeds. Spills took a third of the admitted puts, and a root that was refused several times backed off to 500 ms,
while the first attempts of the other logs took the capacity. One of 56 seeds still has 1,046 ms. At 8 writes a second both modes have a p99 of seconds: 1.6 to 3.0 with the stream, 2.4 to 5.9 without.

With 0.2% of the puts 1 s late, eight replicas and 16 seeds, the p99 is 86 to 108 ms (median 93), and 85 to 110 ms (median 93) without the first three rows of the decision.

### Each change by itself

Everything else is on; eight seeds, with medians.

| Without | Case | Seeds with failed writes | p50; p99 | Puts a second |
| --- | --- | --- | --- | --- |
| Nothing | 350 KB/s | 0 | 306; 2,682 | |
| The limit on segments in flight | | 5 | 15,785; over 20,000 | |
| The conditions on a segment's hedge | | 8 | 12,566; over 20,000 | |
| The fallback's backoff | | 4 | 7,831; over 20,000 | |
| The condition on a root's hedge | | 8 | 17,203; over 20,000 | |
| A root's wait for the spill | | 0 | 3,295; 14,352 | |
| Small spills | | 0 | 626; 2,981 | |
| The read that confirms a spill | | 0 | 328; 2,113 | |
| Nothing | 20 writes/s, stream | 0 | 97; 335 | 23 |
| The segments' put interval | | 0 | 188; 856 | 64 |
| Nothing | 20 writes/s, roots | 0 | 158; 497 | 31 |
| Large spills | | 0 | 202; 691 | 39 |
| The short retry | | 0 | 161; 744 | 31 |

The read gains nothing for an attached log. It stays for roots alone, whose p50 at 350 KB/s it lowered from 2.9 to 2.1 s. It costs a GET for each spill.

### What failed

| Attempt | Result |
| --- | --- |
| A backoff from the lower of the stream's and the roots' latency | Up to 1,036 failed writes at 600 KB/s, and over 10,000 at 350 KB/s. The stream's samples lag, so a second round of roots started before they rose |
| The backoff, with roots still continuous while a holder is late | 5,000 to 12,000 failed writes at 420 and 350 KB/s |
| Small spills also under throttling | p99 up to 1.5 s: a slow root is no sign that bytes are scarce |
| Throttled retries that start at 80 ms | p99 of roots 669 ms, against 548 ms from 10 ms |
| The limit on segments at any latency | p99 with stragglers 96 ms, against 93 ms |

My first guess was that the repetition in segments filled the link. Limiting it alone changed little: the roots were 90% of the bytes.

## Tombstones of throttled and slow puts

Rule 21 replaces a segment by a permanent tombstone if one of its puts may still land. That counted every 503, and every straggler that was still in flight when its
segment was deleted. A long-lived writer's listings grew with both.

| Option | Verdict |
| --- | --- |
| Exempt every 503 | Wrong: a proxy answers 503 for a lost upstream connection, whose request may still land |
| **Exempt a response with the store's own code `SlowDown`** | Chosen. Like a 409, it shows that the store has ended the request |
| **Wait for the end of a put in flight** | Chosen. It delays that segment's deletion, and so an erasure, by one request timeout at most |
| Delete a writer's own tombstones after the last sweep of an erasure | Not built. It changes rule 18, for the timeouts and server errors that remain |
| Start a new stream after some hundred tombstones | Not built. It shortens a seal's listing, but not the writer's own, and costs the group a reattachment |

## Throughput and overload

Three real replicas, the emulator and the generator shared four cores of a busy machine, with 3,000 small keys and HTTP batches of 100. One run each, unless a cell has two.

| Case | Release 0.2.0, with roots | The stream |
| --- | --- | --- |
| Saturation on `s3-standard`: writes/s; replica CPU in µs per write; p99 in ms | 177,000; 13.4; 322 | 183,000; 14.7; 401 |
| Saturation without latency | 215,000; 13.1; 473 | 190,000; 14.8; 313, and 208,000; 14.0; 277 |
| One key at 15,000 writes/s: CPU; p50; p99 | 44; 91; 379 | 61; 47; 80 |
| 360,000 writes/s for 10 s: goodput; refusal p99; recovery | 167,000; 490 ms; 1 s | 158,000; 471 ms; 1 s |

The same build without attachments had 179,000 writes/s and 14.4 µs without latency, so the stream does not explain the 6 to 13% more CPU at saturation. I had planned to detach a busy log.
But simulated without a CPU limit, the stream is faster at every rate: p99 83 ms against 185 to 227 at 20,000 writes/s for each log, and 171 to 181 against 228 at 40,000. It uploads 17 to 37% more there.
