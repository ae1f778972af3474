# A deleted due marker of the standby stopped a job after `lossless true`

Found by an independent tester, a model, on real processes.

**Symptom.** The job of an idle organization had not run 90 s after its due time.

**Cause.** A replicator puts the marker only when a key gets its first timer, and the promotion read only heads and pages.

**Fix.** The check of the standby's keys puts the marker of each key that has a timer, which costs one put for each. `--primary-lost` does not run that check, which would lengthen the outage. It clears `imports_marked` instead, so one replica reads every key in the background, as after an upgrade, and takes over those with timers.

**Test.** `VerifiedPromotionScenarioTest.restoresDueMarkerThatIsDeletedInStandby`, `StandbyCommandsTest.schedulesTheJobOfADeletedDueMarkerWithALostPrimary`
