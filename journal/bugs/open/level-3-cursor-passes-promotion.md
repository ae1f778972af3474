# A cursor of feature level 3 from after a lossy promotion is accepted

Found by an independent tester, a model.

**Symptom.** At level 3, the old primary served a consumer until after `promote --primary-lost`. The promoted cluster accepted its cursor, and the consumer kept 864 dropped changes.

**Cause.** Below level 4 a cursor names no cluster, since a replica of 0.3.0 must be able to read it. Both clusters then issue the same text for a time after the promotion.

**No attempt.** To refuse such a cursor would refuse all of the promoted cluster's own. A fix needs the promotion to raise the level, which ends the rollback to 0.3.0.

**Test.** `ClusterCursorTest.refusesCursorOfLevel3FromAfterLossyPromotion` is expected to fail.
