# After an accepted zonal loss, a lossless promotion lost later writes

Found by an independent tester, a model. After `zonal --accept-data-loss`, the feed had ten versions twice, and a promotion with `lossless true` had none of the ten writes that followed the recovery.

A log archived every saved write, also one that only zonal buckets had. The seal dropped such writes, the next round used their versions again, and the standby skipped those as applied.

On a zonal stream, the content of an interval object now waits for a root that has its writes (rule 64). A dropped write thus reaches neither the feed nor a standby.

Cost: one root put for each interval object with records, which is every 5 s or 512 KB. [The decision](../../../decisions/state/loss-epoch.md) has the alternatives.

Tests: `AcceptedLossScenarioTest.archivesWriteOnlyOnceRootHasIt`, and the store audit of every seed.
