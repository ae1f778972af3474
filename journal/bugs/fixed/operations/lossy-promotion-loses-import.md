# A promotion without the primary lost an import from before its cut

Found by a developer, a model, by reading.

**Cause.** An import has no change record, so the cut passes it while its copy request waits. After a large import that lasts minutes.

**Fix.** `orgledger import` ends only once each standby has removed the requests. If a standby copies nothing for 30 s, the command warns and ends. At first an advancing cut also counted as progress, and `LostWritesTest` then waited forever for a standby whose head puts fail.

**Rejected.** Holding the cut back deadlocks, since a copy waits for the cut. Failing without `replicate` would stop imports while ordinary writes continue.

**Left.** After that warning, the standby's cut can pass the import before the copy. `StoreWriter` does not wait.

**Test.** `StandbyCommandsTest.endsAnImportOnlyOnceTheStandbyHasItsCopy`
