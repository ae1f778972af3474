# An export after a rollback keeps expired ids (open)

**Found by** a tester of [the export's use of the cluster's clock](bug-restore-revives-expired-ids.md), a model. Replicas of 0ae465f ran a rolled-back cluster, and this release exported it.
After the restore, a pause with a 10-day-old key got 200 and had no effect.

**Cause.** That release does not update the object `clock`, so its time looks like a stop of all replicas, in which no id expires.

**Not fixed.** Treating those ids as undecided was the previous behavior, which lost the answers of a stopped fleet. The logs might tell a rollback from a stop; that was not tried.

**Test.** `ExpiredResultRemovalTest.expiresExportedIdsAfterRollback`, an expected failure.
