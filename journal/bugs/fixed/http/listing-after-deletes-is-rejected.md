# A short listing after many deletes was rejected

**Found by** the core tester, a model. After 5,000 of 8,000 entries of 30 KB were deleted, a listing with `limit=1` got 422 `limit_exceeded`. 0ae465f answered 503.

**Cause.** The tombstones were too few for a checkpoint. The scan pinned every leaf that they hid, and exceeded the limit of one request's pages.

**Fix.** The buffer remembers the loaded leaves that it hides completely, until the next checkpoint. A scan unpins such a leaf, and later scans skip it.

In the first version only the scan that found a leaf unpinned it, so a tester of the fix, a model, still got 422 for two of four concurrent listings.

**Rejected.** Forcing a checkpoint would need a write for a read. Comparing a leaf's entry count with its tombstones is wrong, since absent names can have tombstones too.

**Cost.** One address for each such leaf. The first scan after a load of the key still reads them once.

**Test.** `PagedStateStoreTest.pinsFewLeavesInScanPastDeletedEntries`.
