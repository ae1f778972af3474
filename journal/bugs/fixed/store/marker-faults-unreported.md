# Failing requests for import markers were no `problem`

Found by the tools tester, a model.

**Symptom.** A policy denied `import-scan`. `paused_imported_keys` stayed 0, and so did `problems`. The changelog did not name that object.

**Cause.** The work for imported keys used the store without a monitor.

**Fix.** It has a monitor of its own, so its failures are reported but do not count toward the replica's health.

**Cost.** None.

**Test.** `AuxiliaryObjectFaultTest.reportsFailingListingOfMarkersAsProblem`
