# A deleted or damaged manifest stopped its partition for good (G8, A28)

**Found by** the tester of the leads, a model, and listed as a known issue.

**How it showed.** After the deletion the feed answered 200 without that partition's changes, and all erasures stayed `pending`. Nothing repaired a damaged manifest or catalog.

**Cause.** An absent manifest was read as an empty partition, and each of these objects was the only one with its content.

**Fix.** A read fails if the manifest is absent although the partition shows that it has had one. From feature level 4 on, the maintainer keeps a copy, and restores a deleted, damaged or rolled back manifest from it. A catalog is stored twice.

The first version copied only after the manifest's put, and failed the test that damages a first manifest before its copy. Now version 0 is copied first, and nothing is deleted for a version before its copy. So a copy that is one version behind is a valid state too.
Each process first decided by its own feature level whether to copy, and the store audit failed in seeds with a rise. The manifest now says so itself.

| Rejected option | Why |
| --- | --- |
| A creation marker | It detects the loss, and repairs nothing |
| Rebuilding from the files | It reads up to 35 days of records, and cannot tell an uncommitted upload from a run |

**Cost.** One put and two or three GETs for each update, and one LIST for each read of a partition that has no manifest yet.

**Not covered.** A maintainer that pauses between its manifest and the copy, while that manifest is damaged and restored, can then delete files of the restored version. Reads of those fail. No model has the copy; the store audit checks it.

**Tests.** `ArchiveFaultScenarioTest.failsFeedAfterManifestIsDeletedUntilItsCopyIsRestored` and `restoresManifestThatIsRolledBack`, `BlockedErasureScenarioTest.completesWhileManifestOfItsPartitionIsDamaged`, and `ArchiveScenarioTest.erasesKeyOfRunWithDamagedCatalog`.
