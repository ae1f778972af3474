# An earlier release restored a newer export in part

Found by an independent tester, a model.

**Symptom.** `import` of 0.2.0 exited with 1 after it had restored 1 of 2 organizations.

**Cause.** Feature levels 3 and 4 added members to an export, which still stated format 2.

**Fix.** The manifest of an export at level 4 states format 3, so both earlier releases refuse the file before any write. The level is read after the last scan, since it can rise during an export.

**Limit.** An export at level 3 keeps format 2, because a rollback to 0.3.0 must restore it. The checks that 0.2.0 runs before its first write are a subset of those of 0.3.0, so no file passes only the latter. 0.2.0 still restores such a file in part, with exit code 1.

**Test.** `EarlierReleasesTest.importsExportInEarlierReleaseOnlyBeforeRise`
