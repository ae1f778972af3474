# A declaration of two destroyed buckets lost writes that followed it

Found by an independent tester, a model. 70 s after two buckets had come back empty and were declared destroyed, the replica still saved writes in them. After a kill and an outage of those two, the seal dropped 84 to 97 acknowledged writes.

A replica read the record only while a bucket failed, and two declarations let every seal of that set succeed with one answer. For the same reason, two concurrent declarations needed no `--accept-data-loss`.

Replicas now read the record every 5 s. A declaration names the roots of the stopped logs whose writes may be dropped, and no other seal lowers its quorum.

Cost: one GET in 5 s for each replica with zonal buckets. If a further log dies, or 0.3.0 has made the declarations, the operator must repeat the command with `--accept-data-loss`.

Tests: `AcceptedLossScenarioTest.dropsNoWriteOfRootThatFollowsDeclarations` and `stopsUsingDeclaredBucketsThatAnswer`.
