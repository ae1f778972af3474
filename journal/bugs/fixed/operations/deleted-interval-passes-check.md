# A deleted interval object passed the check before the fence

Found by an independent tester, a model, on real processes.

**Symptom.** If only some partitions had merged the object, `promote` fenced the primary, and failed about 90 s later.

**Cause.** The check followed each log from the latest of the partitions' shipped times, so one partition beyond the gap hid it.

**Fix.** It starts at the earliest, which is the cut.

**Test.** `VerifiedPromotionScenarioTest.refusesDeletedIntervalObjectThatOtherPartitionsHaveMerged`
