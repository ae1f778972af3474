# A promotion that waited for an accepted zonal loss reused invoice numbers

Found by an independent tester, a model, on real processes.

**Symptom.** The replica and two zonal buckets failed during `promote`, whose seal then waited for `zonal --accept-data-loss`. The promoted cluster issued the numbers of the dropped invoices again.

**Cause.** The promotion copied the loss epoch from the `cluster` object that it had read at the fence.

**Fix.** It reads that object again after the seals. The epoch is raised before a seal drops a write (rule 63).

**Test.** `VerifiedPromotionScenarioTest.copiesLossEpochThatIsRaisedDuringSeals`
