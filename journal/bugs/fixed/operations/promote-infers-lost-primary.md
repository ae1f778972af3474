# `promote` replaced a healthy primary, and lost acknowledged writes

Found by an independent tester, a model.

**Symptom.** After a pause of the command, a 403, an outdated endpoint or gets of 6 s, it exited with 0 and lost 39 to 184 events.

**Cause.** Ten seconds on the clock without a successful probe counted as the loss of the primary. `replicate` stored both addresses only in its first run.

**Fix.** The timeout fails the command, and counts probes. Only `--primary-lost` promotes without the primary. Both stores are probed for puts first, and each `replicate` stores its addresses. See [verified-promotion](../../../decisions/state/verified-promotion.md).

**Cost.** A script for the loss of a region must pass the flag.

**Test.** `StandbyCommandsTest.losesNoChargeAndRepeatsNoNumberWithALostPrimary`, `changesNothingIfThePrimaryAcceptsNoPut` and `usesTheAddressesOfTheLatestReplicator`; `VerifiedPromotionScenarioTest.timesOutOnlyWhileProbesAreUnanswered`
