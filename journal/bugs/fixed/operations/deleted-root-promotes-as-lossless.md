# The fence sealed a deleted root as an empty log

Found by an independent tester, a model, on real processes.

**Symptom.** `promote --allow-incomplete` printed `lossless true` with 1 of 21 events. `get --allow-replaced` then answered version 0.

**Cause.** The sealer takes an absent root for a log before its first commit. The comparison could not tell that sealed root from an intact one.

**Fix.** A log takes keys only after its first commit. So `StoredKeyLoader` reports a key as damaged if its head names a log whose root has sequence 0. The promotion then names the key, and is lossy. The evidence is in the store, so it survives an interruption.

**Test.** `VerifiedPromotionScenarioTest.reportsKeysOfDeletedRootAsIncomplete`
