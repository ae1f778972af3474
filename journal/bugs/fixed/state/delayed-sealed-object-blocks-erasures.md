# A delayed put of a sealed log's object blocked all later erasures

**Found by** simulator seed 741002336, which a developer, a model, ran: an erasure was still pending 2 minutes after the last fault.

**Trace.** A proxy answered 503 to the puts of a sealed log's interval object, and applied them later. One landed 0.4 s after that object and its end marker had been ingested and deleted. It was still listed at the end of the run.

**Cause.** Since [this fix](deleted-object-drops-changes.md), which is in no release, a log's last object stays until its end marker. `ClosedTimeMonitor` restores a deleted marker only for a log that readers await, and a sealed object alone does not make them wait.
So the object stayed for good, and every later erasure of every key waited for its deletion.

**Fix.** `ArchiveMaintainer` deletes a sealed object that all partitions have ingested, with or without its marker. Keeping it protected nothing.
A delayed put of an open log's object or of a marker was already handled.

**Test.** `ArchiveFaultScenarioTest.completesErasureAfterDelayedPutOfSealedObject`. The seed passes with only this change.
