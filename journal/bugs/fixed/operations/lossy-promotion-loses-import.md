# A promotion without the primary lost an import from before its cut

Found by a developer, a model, by reading.

**Cause.** An import has no change record, so the cut passes it while its copy request waits. After a large import that lasts minutes.

**Fix.** `orgledger import` ends only once each standby has removed the requests. If a standby copies nothing for 30 s, the command warns and ends. At first an advancing cut also counted as progress, and `LostWritesTest` then waited forever for a standby whose head puts fail.

**Rejected.** Holding the cut back deadlocks, since a copy waits for the cut. Failing without `replicate` would stop imports while ordinary writes continue.

**Second fix.** That wait left out `StoreWriter`, and an import that ended with the warning. A shipment now lists the requests before it advances the cut, and stores the first 100 in the progress.
`promote --primary-lost` compares those with the heads, and stores the uncopied ones as missing. A longer listing needs `--allow-incomplete` too. A flag alone was rejected, since it stays set for a while after the last copy.

**Cost.** The lag grows by one or two listings of the primary, which the partitions share.

**Test.** `StandbyCommandsTest.endsAnImportOnlyOnceTheStandbyHasItsCopy`, `UncopiedImportScenarioTest`
