# After an accepted zonal loss, older jobs never ran

Found by an independent tester, a model. If the dead replica had been taking over the keys of a draining peer, 8 to 23 of 400 old jobs did not run, and `fsck` and `export` failed.

The peer dropped a key once the successor's acquire was saved, and the seal dropped that acquire, so no log listed the key. The due index had the same flaw in both directions: a key became idle on an entry that only zonal buckets had, and its entry was removed on such an acquire.

Acknowledgements of offers, answers of the due index and removals of its entries now wait for a root (rule 64).

Cost: on a zonal stream, a successor puts up to 10 more roots a second while keys move, and the holder of an index partition up to 2. [The decision](../../../decisions/state/loss-epoch.md#cost) has the simulated latencies.

Tests: `AcceptedLossScenarioTest.endsCustodyOnlyOnceRootHasAcquire` and `changesCustodyOfIdleKeyOnlyOnceRootHasItsReplacement`, and the store audit of every seed.
