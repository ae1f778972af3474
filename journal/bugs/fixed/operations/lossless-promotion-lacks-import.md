# `lossless true` lacked the organizations of an interrupted import

Found by an independent tester, a model.

**Symptom.** 87 of 343 organizations that the primary had served were gone.

**Cause.** An import stores its copy request after the head, and nothing compared the clusters.

**Fix.** After the fence, each key's version is compared with the standby's, and a key that is behind is copied. See [verified-promotion](../../../decisions/state/verified-promotion.md).

**Cost.** One get of each head in each store while neither cluster serves.

**Test.** `VerifiedPromotionScenarioTest.copiesKeyOfInterruptedImport`, `copiesKeyWhoseHeadIsDeletedInStandby` and `reportsLosslessOnlyOnceEachKeyIsCompared`
