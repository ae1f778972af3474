# A cursor of feature level 3 from after a lossy promotion was accepted

Found by an independent tester, a model.

**Symptom.** At level 3, the old primary served a consumer until after `promote --primary-lost`. The promoted cluster accepted its cursor, and the consumer kept 864 dropped changes.

**Cause.** Below level 4 a cursor named no cluster, since a replica of 0.3.0 must be able to read it. Both clusters issued the same text for a time after the promotion.

**Fix.** After a lossy promotion a cluster names itself in its cursors at any level, and refuses an unnamed one past the cut.
A promotion that raises the level was rejected: the old primary's replicas of 0.3.0 could no longer read that they are replaced, and would keep saving writes.

**Cost.** A replica of 0.3.0 in such a cluster refuses the others' cursors, and they refuse its own, with an error that has the cursor to continue with.

**Tests.** `ClusterCursorTest.refusesCursorOfLevel3FromAfterLossyPromotion` and `acceptsOwnCursorsAtLevel3AfterLossyPromotion`.
