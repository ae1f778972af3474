# An export of a standby changed the sum of credit

Found by an independent tester, a model.

**Symptom.** The restored credits summed to 2,399,870 in place of 2,400,000.

**Cause.** A standby's partitions are applied up to different cuts, which the export's barrier cannot see.

**Fix.** With internal outboxes, such an export needs `--independent-keys`.

**Cost.** Consistent exports come from the primary.

**Test.** `StandbyCommandsTest.refusesToExportAStandbyWithInternalOutboxesAsACut`
