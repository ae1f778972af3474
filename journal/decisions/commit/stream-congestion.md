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
| Puts in flight times their latency stay below 400 ms. Only an overtaken put or the newest one is hedged | `SegmentPacer` |
| A fallback root that takes over 150 ms postpones the next fallback by three times the excess, which decays in 15 s | `FallbackBackoff` |
| A root is not hedged while the stream is late too, and a periodic root waits for one running spill | `CommitPipeline` |
| A congested log spills at 32 KB, and a throttled one at 128 KB, attached or not | `RunSet` |
| A read of the root confirms the log for a spill or a segment | `ReadBarrier` |
| Segments keep the put interval of a throttled shard. A throttled root or segment is retried within half of it | `StreamWriter`, `StoreClient` |

A private stream for each holder was not built: it needs new safety rules, and its prototype had a p50 of 1.4 to 2.1 s on these links.
