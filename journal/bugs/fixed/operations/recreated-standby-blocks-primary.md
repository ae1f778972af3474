# A standby that was created again blocked webhooks and erasures

Found by an independent tester, a model, on real processes of 0.3.0.

**Cause.** The new standby added a second registration for its location, and the primary waits for the lowest cut of all.

**Fix.** `replicate` first removes the registrations of other cluster ids with its URLs and endpoints, and their copy requests. It has just read its own id there, so those standbys are gone. A refusal that names `--detach` would have left the primary blocked until an operator acts. The primary sends webhooks without a standby until the new one registers, which cannot be promoted before.

**Test.** `StandbyLossScenarioTest.completesErasureOrRefusesStandbyThatIsCreatedAgain`
