# An accepted zonal loss dropped a charged invoice, and its usage was charged again

Found by an independent tester, a model, on real processes: 200 were charged for a usage of 100.

**Cause.** A delivery started while only zonal buckets had the write that enqueued it. Only the attempts of messages waited for a root.

**Fix.** Every attempt of every outbox waits for a root (rule 64). That includes internal outboxes, whose handlers write to other keys.

**Cost.** On a zonal stream a delivery starts up to 50 ms and a regional put later, and a replica that delivers puts up to 20 more roots a second.

**Test.** `ZonalTransferLossScenarioTest.deliversOutboxEntryOnlyOnceRootHasIt`
