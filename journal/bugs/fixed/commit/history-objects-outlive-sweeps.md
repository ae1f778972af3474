# No sweep deleted erased content that a duplicated put stored in the history

Found by an independent tester, a model.

**Symptom.** The network delivered each put again 45 s later, after an erasure was complete. A history file and a large change record then kept the erased value for good.

**Cause.** A sweep covered only logs and pages. A manifest's sweep covers only its own generation, and the large records were deleted once.

**Fix.** `ArchiveSweeper` runs in both sweeps, before the head records the last one. It deletes the key's large records that precede the erasure by version or time, and the files that the partition's manifest can no longer reference, as `fsck` finds them.
The collector deletes a duplicated interval object at its next poll.

**Cost.** For each sweep, one LIST for the key. The keys of one partition share a listing of it, and the GETs of its manifest and catalogs. A damaged manifest keeps the key held, and repeats the sweep every 10 minutes.

**Limits.** The erasure's round is not stored. A duplicate of an unsaved large write of a fenced holder stays if both its version and its time follow the erasure. A standby has no sweeps: `ReplicationScenarioTest.sweepsFileThatDuplicatedPutStoresInStandby` is an expected failure. No fix was tried; it needs a stored schedule, since a standby has no holders.

**Tests.** `ArchiveScenarioTest.sweepsArchiveObjectsThatDuplicatedPutsStoreAfterErasure` and `deletesDuplicatedIntervalObjectInIdleCluster`.
