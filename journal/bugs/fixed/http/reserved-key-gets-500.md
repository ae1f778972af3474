# A reserved key got 500 on reads, and stopped a whole import

Found by an independent tester, a model.

**Symptom.** For an organization named U+0000 and `orgledger/due/00`, reads got 500, and none of 1,000 other lines was imported.

**Cause.** The ledger accepted the name, and the library then threw an `IllegalArgumentException`.

**Fix.** `Identifiers.checkOrg` refuses the prefix in paths, events, transfers, import files and arguments.

**Tests.** `UnusualInputApiTest.rejectsReadOfReservedKey`, `ImportGuardTest.importsOtherLinesBesideReservedKey`
