# `fsck` missed a deleted interval object or manifest

**Found by** independent testers, models, on real processes of 0.3.0.

**Cause.** Both deletions leave a gap in a log's chain of interval objects, at which the closed time ends. `fsck` read only up to that time.

**Fix.** A gap that a second listing confirms is damage. The replicas still report no problem for it.

**Tests.** `ArchiveFaultScenarioTest.reportsDeletedIntervalObjectInFsck` and `reportsDeletedManifestInFsck`.
