# `lossless true` with a damaged history of the standby

Found by an independent tester, a model, with deleted and truncated files.

**Cause.** `promote` did not read the standby's archive. A first fix listed its files, and so missed changed ones and large records. With `--partition`, one process also fenced while another still checked.

**Fix.** Before the fence, `ArchiveScan` reads every record, and continues at its cursor if the replicator replaces a file. Each process then marks its partitions in the progress, and waits for the others.

**Cost.** A promotion with the primary reads the whole history once, while the primary serves. `--partition` divides that. `--primary-lost` reads none of it, since no other copy is left, and a read of a damaged file fails.

**Test.** `StandbyArchiveScenarioTest`
