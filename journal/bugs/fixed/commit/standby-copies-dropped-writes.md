# A standby kept writes that an accepted zonal loss had dropped

Found by `RecoverySimulation`, in one of 276 seeds. It was not tried on real processes.

**Symptom.** A standby was copying its keys when two zonal buckets were lost. After `--accept-data-loss` and a promotion, an event of 12 units counted twice.

**Cause.** A copy reads the zonal stream, and so had writes that no root had. The seal dropped them, and the primary used their versions again. The standby saved its copy once the cut had passed it, and skipped the later records of those versions. Rule 64 covered the archive, but not the copies.

**Fix.** A copy that was read from an open log with a zonal stream reads that root again once the cut has reached it. If the log is no longer open, the key is loaded again. That costs one get for each such key.

**Test.** `AcceptedLossRecoveryTest.copiesNoDroppedWriteToStandby`. The models and the store audit do not cover copies from zonal streams.
