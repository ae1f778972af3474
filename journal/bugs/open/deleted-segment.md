# A deleted stream segment lost saved writes silently

- **Found by** the tools tester, a model.
- **Symptom.** With one needed segment deleted, a takeover lacked 35 saved events, and `fsck` and `export` exited with 0.
- **Cause.** Readers and sealers took the first empty slot for the end of the stream, and dropped the batches after a gap.
- **Fix.** A scan lists the stream's slots, so it also finds the segments behind a long gap. If a batch is missing before a stored one, it lists again, since a read can
  overtake a put. A gap that remains under an unchanged root is damage, and the log is not sealed. A deleted segment whose batches a later one repeats loses nothing.
- **A seal waits for that listing.** It used to continue after 1 s, and then lost the writes behind 16 or more deleted segments
  (`keepsLogOpenAfterLongGapWhileListingsFail`). After 1 s [the stream's reservations replace the listing](../fixed/commit/stream-failover-needs-list.md#without-that-cost).
- **What the bucket cannot show, which is a documented contract.** The tools tester, a model, deleted either of a killed fleet's last two segments. The export changed, and it and `fsck` exited with 0.
  A write is answered once its segment is stored, and no other object records that. Without the segment of a log's last batch, the bucket equals that of a fleet that was killed just before that put,
  whose keys must be served. That also holds if a later slot is filled, since the puts of a window land in any order. Detection needs a second put before each answer, which doubles the latency
  and the puts that the stream exists to save. It would also only move the limit: in any protocol, undoing the puts of the last write leaves the bucket of a fleet that was killed before them.
  `reportsDeletionOfLastSegment` is an expected failure.
- **A failed attempt.** The fence first reported the gap of a root that had been replaced, which 3 of 1,500 seeds showed. It now reads the root itself.
- **Cost.** One LIST for each scan, in a store read of an attached log and in a fence by tombstones.
- **Test.** `StreamScenarioTest.reportsDeletedSegmentsInsteadOfLosingLaterWrites`.
