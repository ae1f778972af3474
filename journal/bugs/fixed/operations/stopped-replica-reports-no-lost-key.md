# After a promotion, an `OwnershipListener` learned of no lost key

Found by an independent tester, a model.

**Symptom.** 40 of 40 keys had no `onKeyLost`.

**Cause.** A fatal error stops the threads without ending the rounds. So does an internal error or a hang.

**Fix.** The replica keeps the rounds that it has reported, and reports their loss when it stops for any reason.

**Cost.** One map entry for each held key, if a listener exists.

**Test.** `StandbyCommandsTest.reportsTheKeysOfAReplacedReplicaAsLost`
