# Erased answers stayed in keys that an earlier release had imported

Found by the tester of tools, a model.

**Symptom.** c3e1efa erased an organization and exported it, and 0ae465f or c3e1efa imported that file. After the upgrade, its head and a
page kept the erased answers.

**Cause.** Only a holder completes [such an erasure](format1-erasure.md), and an imported key without traffic has none.

**Fix.** The scan that follows an upgrade gives a holder to each key that still stores a result from before its erasure.

**Failed attempts.** Acquiring every key whose ids were unsearched, and then every key with a pending erasure, gave a holder to idle
imports with nothing to delete, which `EmbeddedRestoreTest` showed.

**Cost.** That scan reads each key twice, and the id pages of those without a holder.

**Test.** `ErasureUpgradeTest.removesErasedContentOfKeysThatEarlierReleaseImported`.
