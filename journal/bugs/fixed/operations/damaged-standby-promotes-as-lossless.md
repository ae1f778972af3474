# `lossless true` with an organization that was damaged in the standby

Found by an independent tester, a model.

**Symptom.** A damaged page gave 503 after the promotion. A damaged head failed the promotion after its fence, although the primary's was intact.

**Cause.** The application of a record reads no page, and a copy could not open a damaged head.

**Fix.** A promotion with the primary reads the standby's pages, and copies each damaged key again. Any copy replaces a damaged head.

**Cost.** One read of the whole standby before the fence.

**Test.** `VerifiedPromotionScenarioTest.replacesKeyWhosePageIsDamagedInStandby` and `replacesKeyWhoseHeadIsDamagedInStandby`
