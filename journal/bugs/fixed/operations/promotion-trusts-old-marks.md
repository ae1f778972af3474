# `promote --partition` trusted the checks of an earlier attempt

Found by an independent tester, a model.

**Symptom.** A `promote` passed its checks and was interrupted. History files of the standby were deleted later. `--partition 1/2` then fenced the primary alone, `2/2` skipped its scan, and both printed `lossless true`.
Without the earlier attempt `2/2` refused, and `1/2` waited for it without any output.

**Cause.** A process cleared only the `is_checked` marks of its own partitions, and accepted the others at any age.

**Fix.** Each process clears all marks at its start, and sets its own again at each poll while it waits. A mark that a process accepts was therefore set by one that ran after its start.
A waiting process logs the unchecked partitions, and keeps waiting, so that only the process that refused has to repeat its scan.

**Rejected.** If `replicate` cleared the marks, they would stay while it is stopped. A scan after the fence lengthens the outage.

**Cost.** The fence can be one poll later, and each start adds one put of the progress for each waiting process.

**Test.** `StandbyArchiveScenarioTest.ignoresMarksOfInterruptedAttempt`, and `fencesOnlyOnceEveryPartitionIsChecked` for the renewal
