# A promotion without the primary lost an import from before its cut

Found by a developer, a model, by reading.

**Cause.** An import has no change record, so the cut passes it while its copy request waits. After a large import that lasts minutes.

**Fix.** `orgledger import` ends only once each standby has removed the requests. If a standby neither copies nor advances its cut for 15 s, the command warns and ends: the import then follows that cut, like the writes of that time.

**Rejected.** Holding the cut back deadlocks, since a copy waits for the cut. Failing without `replicate` would stop imports while ordinary writes continue.

**Left.** When a stalled `replicate` resumes, its cut passes the import before the copy. `StoreWriter` does not wait.

**Test.** `StandbyCommandsTest.endsAnImportOnlyOnceTheStandbyHasItsCopy`
