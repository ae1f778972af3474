# An erasure whose rewrite outlasted its maintainer never completed

**Found by** a review of the code, by a model, and reproduced in the simulator.

**How it showed.** A partition had 200 runs on a slow store, and its maintainer was replaced every 45 s. The erasure stayed pending.

**Cause.** One update rewrote all runs. It saved no progress, and the maintainer's other partitions waited for it.

**Fix.** From feature level 4 on, an update starts no further run after 128 MB, and the manifest records where it has ended. Erasures that arrive meanwhile form the next batch, so they cannot restart the first.
No merge runs between those updates, since its output could have earlier records behind that position.

**Limits.** One run is not split, and neither is a standby's rewrite. An erasure of many keys still takes as long as rewriting their files does.

**Test.** `ArchiveScenarioTest.completesErasureWhoseRewriteOutlastsEachMaintainer`.
