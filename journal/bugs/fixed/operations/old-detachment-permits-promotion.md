# A standby that 0.3.0 had detached was promoted beside its primary

Found by an independent tester, a model, on real processes.

**Symptom.** `promote` said that the standby was detached. `promote --primary-lost` then succeeded, and both clusters saved writes.

**Cause.** Release 0.3.0 stores no mark in the standby. A replicator that found the detachment stored it, but a promotion did not.

**Fix.** Both store the mark. If neither has run since the detachment, the standby has no evidence of it. So below feature level 4, `--primary-lost` reads the primary's `cluster` once, and refuses a standby that it does not list.
That costs up to 5 s. A primary that does not answer stays a known issue.

**Test.** `VerifiedPromotionScenarioTest.marksStandbyThatPrimaryHasDetached`, `ReplacedPrimaryTest.refusesStandbyThatRelease030HasDetachedWhilePrimaryAnswers`
