# A replica that rejoined behind the fence failed a promotion

Found by `RecoverySimulation`, in one of 200 seeds. It was not tried on real processes.

**Symptom.** `promote` fenced a healthy primary, and then failed with "the archive lacks the end of a sealed log". Neither cluster served, and the error advised `--discard-history`, although nothing was damaged.

**Cause.** A replica whose log the promotion has sealed tries to rejoin. It puts a member object, finds the fence, and exits. The final shipment listed the members again, and waited for an end marker of that log, which nobody had sealed. `StandbySimulation` repeats every failed promotion, and so could not show that.

**Fix.** The final shipment waits only for the members that the promotion has listed after its fence. By rule 56, no other log opens.

**Test.** `VerifiedPromotionScenarioTest.finishesAfterMemberJoinsBehindFence`
