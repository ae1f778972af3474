# Checkpoints made a scan pin the deleted leaves again

**Found by** a developer, a model, from a lead that such a scan might restart for ever. It was reproduced only in a unit test.

**Symptom.** With a checkpoint after each page load, a scan past 400 deleted entries of 30 KB did finish. But it kept their leaves pinned, which counts towards the [limit of one request](../http/listing-after-deletes-is-rejected.md).

**Cause.** Each checkpoint forgot the hidden leaves, also if the tombstones stayed in the head. A request unpins a page only once.

**Fix.** A checkpoint that leaves the tree unchanged keeps them. One that flushes removes those leaves, unless it is [partial](restarts-starve-large-checkpoints.md).

**Cost.** The leaves' addresses stay on the heap until the next flush or unload.

**Test.** `PagedStateStoreTest.pinsFewLeavesInScanPastDeletedEntriesDuringCheckpoints`.
