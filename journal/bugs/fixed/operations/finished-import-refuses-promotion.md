# `promote --primary-lost` refused an intact standby right after a large import

Found by an independent tester, a model, who stopped the primary as soon as `import` had exited.

**Cause.** The replicator deleted the copy requests, which ends `import`, but the progress kept its [truncated listing](lossy-promotion-loses-import.md) of them until the next shipment.

**Fix.** The replicator keeps one request of each listing until it has replaced a truncated listing in the progress.
With that alone, a second replicator could still save a truncated listing from before the deletions. The replacement therefore advances `import_generation`, and such a shipment lists again.

**Rejected.** `import` could wait for the progress, but needs no access to the standby otherwise.

**Cost.** One more listing and deletion in the primary, and one put of the progress, each time the replicator has copied all listed imports.

**Test.** `UncopiedImportScenarioTest.acceptsLargeImportOnceItsLastRequestIsDeleted` and `acceptsLargeImportWhoseListingAnotherReplicatorSavesLate`
