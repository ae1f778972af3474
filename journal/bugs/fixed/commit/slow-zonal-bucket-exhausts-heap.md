# One slow zonal bucket exhausted the stream writer's heap

**Found by** an independent tester, a model.

**How it showed.** With one bucket answering after 1.2 to 2.5 s, and 100 writes of 20 KB a second, the writer exited after 71 to 129 s.

**Cause.** An abandoned put kept its segment until a removal took it. Tombstones were slower than abandonments, and the limit of running puts omitted both, so each removal took longer than the last.

**Fix.** A finished or abandoned swap drops its body and callbacks. A bucket that lacks 128 tombstones gets only the slots that a quorum needs, and one with 32 abandoned attempts in flight gets none until they end. The segments in flight are thus bounded by count, and are not in an account. Such a bucket has fewer third copies. Counting missing tombstones against the limit of 32 running puts failed: a bucket that had just returned was then skipped when another one failed, and `boundsTombstonesOfUnreachableBucketAndUsesItAgain` missed its 60 ms.

**Tests.** `PendingSwapTest` and `ZonalScenarioTest.boundsSegmentsThatWaitForTombstonesInSlowBucket`; both failed without the fix.
