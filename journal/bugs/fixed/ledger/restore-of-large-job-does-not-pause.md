# A restore did not pause an organization whose job has over 512 bytes

Found by an independent tester, a model.

**Symptom.** The report listed no job, and the job billed before the undone events could be sent again.

**Cause.** The restore only deleted the job's progress entry, which `Difference` omits without the job's own entry.

**Fix.** The restore adds that entry to its difference, and writes it, so that the report and the feed have the job too.

**Tests.** `RestorationTest.undoneRunOfLargeJobPausesAndIsReported`.
