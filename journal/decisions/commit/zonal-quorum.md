# The quorum of zonal buckets

## Problem

A put to S3 Standard takes 30 ms at the median and 100 ms at p99, so a prepaid debit added over 100 ms to a request. A put to a zonal bucket takes 6 and 15 ms, but such a bucket is lost with its zone.
The design study proposed three of them, with a slot saved in two. It left two things open: how an operator changes the buckets, and a bucket that comes back with old data, which its model showed to lose saved writes.

## Decisions

| Question | Options | Chosen |
| --- | --- | --- |
| The fallback | Root commits; a private regional stream | Root commits. `model/quorum.pml` has that combination, with both fences. A writer with fewer than two usable buckets opens a regional stream |
| Where a process finds the buckets | Its flags alone; a setting in `cluster` and a command; a record that each replica stores | The record. With flags alone, a replica without them could not seal its peers in the deploy that enables or replaces buckets. A command would be one more step, and flags would still be needed for endpoints |
| The marker | One permanent object in each bucket; one for each stream; a chain for each writer log | The chain. A permanent marker survives every rollback, and an emptied bucket needs an operator. A stream lasts for days, so its marker would survive most rollbacks |
| A bucket that returns | It joins the running stream; a new stream | A new stream. See below |
| The fence of a slot with a segment | Two answers show the slot occupied; any copy | Any copy. A slot can get only that segment, and the seal includes it. A listed slot then costs one GET in place of three |
| A retired log while a bucket is down | It stays a member; a record that erasures wait for | The record. Sealed members would pile up in each deploy of an outage, and more than eight of them slow every takeover |
| Puts to a failing bucket | All slots; none after 32 without an outcome | None. Each put with an unknown outcome needs a permanent tombstone, 200 a second |

The recoverer leaves the last markers of a log, since a root can name them before any reservation shows that a stream exists.

## A bucket with old data

Bucket A returns to an earlier state. B and C keep their data.

**Detected: the state predates the marker that the root names.** The marker is absent, so A's answers do not count, as if A were unreachable. A writer cannot hide the loss with a later marker, since it uses one only after it has found the previous one.
A root names a marker from at most 0.5 s before it, and is replaced every 2 s. Only the first root of a stream can name an older one, from up to a minute before.

**Masked: any state, if B and C answer within 0.5 s.** A scan waits for all three buckets and takes any copy, so it finds the other copy of a saved segment. Its tombstones are in B and C, so the writer gets no second acceptance.
A reader that finds a single copy waits 0.5 s for the put to the third bucket. `WITH_RECENT_ROLLBACK` checks this for the loss of any objects.

**Undetectable: a recent state, while B does not answer and C lacks the copy.** Take any protocol with these two properties:

1. While C is unreachable, it confirms a write without a request to the regional bucket. That is the purpose of the tier.
2. While B, the writer and the holder are unreachable, it seals the log. That is the loss of B's zone.

In run 1, C is unreachable, and a write is confirmed by A and B after the last regional request, at time t. The writer and the holder die, C returns, B becomes unreachable, and A returns to its state of time t.
In run 2, the writer and the holder die at time t, C returns, and B becomes unreachable. The regional bucket, A, C and all running processes have equal states in the two runs.
By property 2 the log is sealed in run 2, without the write. So it is sealed without the write in run 1, where the write was confirmed.

The same argument has two mirror images. A fence in A and B, a rollback of A, and then the loss of B let a paused writer confirm a slot in A and C; it cannot tell that from a run without the fence, until the holder's next root fails.
And if B answers but C never got its copy, a reader cannot tell a saved write that A has lost from an unsaved one. It must omit the latter, or no read would succeed after a crash. A seal includes both.

So every remaining case needs a rollback of under 3 s and a fault of another bucket. `REACH_UNDETECTABLE_ROLLBACK` finds it in the model. Giving up a property closes it: three acceptances for each slot, which puts a failed bucket on every write's path,
or three answers for each seal, which makes keys unavailable for as long as their zone is. Four buckets with quorums of three would close it too, but few regions have four zones with such buckets.

## Figures

`simulate --deploy N --zonal`, 375 writes/s for each replica, slots of 5 ms, and `s3-express` plus 1 ms to another zone. The simulator has no second core, so the first three columns use `--cpu-scale 0.1`, which is optimistic; the last has one reference core.
Costs omit checkpoints, about $0.04. Times are in ms unless stated.

| Figure | Target | 18 replicas | 60 replicas | 399 replicas | 18, one slow core |
| --- | --- | --- | --- | --- | --- |
| Write p50; p99 | p99 25 | 19; 28 | 19; 27 to 28 | 19; 28 | 28; 45 |
| p99 with a bucket lost; 200 ms slow | 40 | 33; 33 | 33; 33 | | 55 |
| Slowest write after the loss of a zone | 5 s | 2.1 s | 2.3 and 4.2 s | | 4.4 s |
| Handoff p99; bracketed, in 4 restarts | 30 | 31; 48 | | | |
| $ per million writes | 0.20 | 0.33 | 0.16 to 0.18 | 0.10 | 0.14 |

The write p99 misses by 3 ms: a write waits up to 5 ms for its slot and 2 ms for the send lead, the third acceptance has a p99 of about 15 ms, and four network hops and their CPU time remain. The handoff waits for a regional head put.
A small fleet pays for one stream in each zone. The regional stream of 60 replicas has 51 and 86 ms, at $0.065. With fixed slots of 5 ms, one slow core was saturated: p99 94 ms, and 12.8 s after the loss of a zone.

## What failed

- **A bucket that joined a running stream.** Roots named no marker for it until their next commit, so the loss of another bucket in those 2 s left one answer that counted, and the log could never be sealed. Seed 162 found that. A stream now keeps the buckets that it began with.
  With two, every saved segment is in both, so either one suffices for a fence.
- **Markers that were deleted with their pin.** A pin ends once a root that is read after the close lacks the attachment. The root that attaches may still be in flight then. That is harmless for slots, since the log has sent no batch, but that root named deleted markers and could never be sealed.
  Seed 411 found it after about 7,000 other seeds had passed. The markers of a grant that gets no append now stay for good.
- **A scan that skipped a slot.** `SlotScan` took a segment as proof that the slots a window earlier were occupied, and assumed that the listing had shown them. A listing is no snapshot, and a union of three is even less one. The scan now lists again if it has skipped a slot.
  A regional stream had the same gap, but only with a listing of several pages.
- **Offers in a mass failure** took the loss of a zone to 5.3 s: [offer-ahead-of-view](../../bugs/fixed/ownership/offer-ahead-of-view.md). The 4.2 s that remain in one seed are not analyzed.
- **Two searches of the model** ran out of 6 GB: data loss with two slots, a window of 2 and a root commit; and a reader with two markers and two root commits. Each is split into searches that finish.
