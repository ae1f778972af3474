# `promote --require-primary` finished a lossy promotion

Found by an independent tester, a model.

**Symptom.** After an interrupted promotion without the primary, it fenced the returned primary, exited with 0, and lacked 100 of 200 events.

**Cause.** The cut was frozen already, and the flag only covered the timeout.

**Fix.** Without `--primary-lost` the command fences the primary and fails. The later writes can be exported there.

**Cost.** The promotion cannot become lossless again.

**Test.** `VerifiedPromotionScenarioTest.refusesToFinishLossyPromotionWithPrimary`
