# A promotion completed an erasure whose content was still in the history

Found by an independent tester, a model, on real processes of 0.3.0.

**Cause.** The standby's head records the completion before the archive applies the erasure. `replicate` does both in one window, but a promotion left the archive to the replicas.

**Fix.** A promotion applies the archive's pending erasures in each window. Leaving the erasure pending in the head was rejected: `replicate` may have completed it just before the cut froze.

**Cost.** With a pending erasure, a promotion rewrites one file of each run of that partition. Otherwise it reads and sweeps the manifest once more for each window.

**Test.** `ErasedContentScenarioTest.completesErasureInPromotionOnlyWithoutContentInHistory`
