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
