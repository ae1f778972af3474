# After an accepted zonal loss, a complete erasure stayed in the feed and the standby

Found by an independent tester, a model, on real processes.

**Symptom.** The holder was killed 0.1 s after an erasure, and two zonal buckets were lost. The erasure became `complete`, but the feed returned the content, and a promotion brought the organization back.

**Cause.** The erasure's checkpoint did not wait for a root, so the seal dropped the change record and the head kept the erasure. Only that record makes the archive and the standby erase.

**Fix.** On a zonal stream an erasure requests a root. Until that is saved, the key's checkpoints wait, it reserves no round, and its release does not take effect, since a successor's head would have the erasure too. From level 4 on the answer waits as well.

[A later fix](accepted-loss-keeps-checkpoint.md) extended that wait to every write.

**Tests.** `ZonalTransferLossScenarioTest.checkpointsErasureOnlyOnceRootHasIt` and `handsOffErasureOnlyOnceRootHasIt`. The simulator checks each head of every seed.
