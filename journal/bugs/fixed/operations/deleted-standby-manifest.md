# A deleted manifest of a standby lost writes or changes silently

Found by an independent tester, a model.

**Symptom.** `lossless true` had 2 of 200 events, or the promoted cluster's feed 1 of 201 changes. `fsck` reported neither that nor any other damage under `standby/`.

**Cause.** An absent manifest was read as an empty partition.

**Fix.** A manifest that ends before the time in `standby/progress` is damage, for `replicate`, `promote` and `fsck`. The progress has each inbox's end time for that. `fsck` also reads the inbox and the progress.
Release 0.3.0 stores no such time, so `promote` then looks for a file of a later version than the manifest's successor (`StandbyLossScenarioTest`). A file of the first version counts if it has a record up to the shipped time, which no interrupted upload has.

**Cost.** Such a standby must be replaced, or promoted with `--discard-history`.

**Test.** `VerifiedPromotionScenarioTest.refusesDeletedInboxManifestBeforeFence`, `refusesDeletedArchiveManifestBeforeFence`, `reportsDeletedInboxManifestWithLostPrimary` and `reportsDamagedInboxInFsckAndBeforeFence`
