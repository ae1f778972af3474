# Failing PUTs of one head stopped the whole import

Found by the tools tester, a model.

**Symptom.** With 500 for the PUTs of one head, four runs imported 640 of 2,000 organizations. Each ended one timeout after it reached that one.

**Cause.** Only reads had [a probe](one-object-stops-tools.md), so every timeout of a write counted as an outage.

**Fix.** At half the timeout, an import probes an absent name next to what it is writing: its pages, marker or head. The probe includes a put,
so a store that refuses all puts, or all under that prefix, still stops the import after one timeout. A GET alone would cost a timeout for each organization then.

**Cost.** One PUT and one GET for each slow write. MinIO stores that conditional put, so the probe deletes it again.

**Test.** `RestoreProcedureTest.importsTheOtherOrganizationsWhilePutsOfOneHeadFail` and `stopsTheImportWhileAllPutsOfAPrefixFail`
