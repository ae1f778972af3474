# A standby expired history before it knew the primary's retention

An independent tester's lead, reproduced in the simulator by a developer; each, a model.

**Symptom.** With a longer retention in the primary, the first copy dropped the records beyond the default.

**Cause.** An unknown retention fell back to 35 days.

**Fix.** Nothing expires until the retention is known.

**Cost.** None.

**Test.** `VerifiedPromotionScenarioTest.expiresNoRecordBeforeRetentionIsKnown`
