# A past read omitted, and a restore undid, a write that a head had saved

**Found by** two independent testers, both models, on real processes.

**Symptom.** A replica was killed within one commit after a takeover whose head put had saved a write. `as_of` a time after the acknowledgement omitted that write, and `restore --at` that time undid it.

**Cause.** The next takeover carries the record, and must give it a new time, because the archive may have closed the first. Readers selected records by the new time.

**Fix.** This release [saves no such write in a head](../../../decisions/ownership/head-writes-and-history.md). If it carries one of 0.3.0 at feature level 4, the record keeps its first time as `write_time`. The archive is still ordered by the new one, which is never earlier, so a scan from a time finds every record that it needs and drops those that were written before. `Change.getTime` is the time of the write.

**Rejected.** Holding the closed time back until each ended round's key has been acquired needs no second time, but lets one failing head stop all erasures. Answering 410 between the two times would refuse reads after a plain kill.

**Limit.** Records that were carried below that level have only the later time.

**Tests.** `ArchiveScenarioTest.carriesRecordOfHeadIfSuccessorCrashesBeforeItsAcquire`, which fails under the mutant `carried-record-loses-its-time`. The store audit compares each archived record with the first head that had it, and `PastReadCheck` has lost its exemption.
