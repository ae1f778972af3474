# No flag finished a promotion whose fence met a damaged slot

Found by an independent tester, a model, on real processes.

**Symptom.** With `--allow-incomplete --discard-history`, the primary was fenced, and the only error was a checksum mismatch. Neither cluster served.

**Cause.** The seal of a log failed the promotion on any damage, whatever the flags.

**Fix.** With both flags the promotion leaves that log open, and stores that it is lossy, since a running holder could still save a write. Without them the error names both.

**Test.** `VerifiedPromotionScenarioTest.finishesAsLossyIfLogCannotBeSealed`, which damages the root
