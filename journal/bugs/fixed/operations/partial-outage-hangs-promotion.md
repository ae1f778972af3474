# `promote` hung with both clusters down if the primary failed in part

Found by an independent tester, a model, on real processes.

**Symptom.** After the check, the primary's store failed all puts, or lost its second shard. The command neither ended nor named `--primary-lost`.

**Cause.** The probe only got `cluster`, from the first shard. All other requests were retried without a limit.

**Fix.** The promotion's requests to the primary pass through `PrimaryProbe`. One that fails again, after failing for the whole timeout, ends the command. Throttling counts as a response. Requests to zonal buckets bypass it.

**Test.** `VerifiedPromotionScenarioTest.timesOutWhileOnlyPutsFail`
