# A line that was added to an export was imported

Found by the tools tester, a model.

**Symptom.** Exit code 0 with an added migration line.

**Cause.** The manifest covered only lines with a checksum.

**Fix.** A migration line in an export is damage, and so is a format 1 line inside one of format 2.

**Cost.** None.

**Test.** `RestoreProcedureTest.refusesAnExportWithAnAddedMigrationLine`
