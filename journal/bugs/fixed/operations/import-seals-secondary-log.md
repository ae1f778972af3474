# An import sealed a healthy replica with several engines

Found by an independent tester, a model.

**Symptom.** 20 of 20 other organizations got a new round.

**Cause.** Only a replica's primary log answers a liveness challenge, and the import watched the key's own log.

**Fix.** It also watches the primary log. An import that seals nothing was rejected: a seal loses no write, and the import could not finish after a crash of the last replica.

**Cost.** One more get for each poll of such a key.

**Test.** `VacantKeyImportTest.sealsNoSecondaryLogOfARunningReplica`
