# A replaced primary ran beside its successor

Found by an independent tester, a model.

**Symptom.** It acknowledged writes after a restart while the standby was unreachable, and after `--detach` of the promoted standby. A detached standby was promoted, and both fleets ran a job.

**Cause.** A replica kept the successor in memory, and `--detach` neither read nor changed the standby.

**Fix.** A replica stores the successor before it exits. `--detach` first marks the standby, by a CAS that excludes a promotion. Without the standby it needs `--standby-lost`.

**Cost.** The exit waits for up to 2 s for that put.

**Test.** `StandbyCommandsTest.recordsThePromotionBeforeAReplicaStops`, `refusesToDetachAPromotedStandby`, `marksTheStandbyBeforeItsDetachment` and `detachesADeletedStandbyOnlyIfItIsDeclaredLost`
