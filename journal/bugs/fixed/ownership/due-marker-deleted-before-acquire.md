# A due marker was deleted before any log listed its key

- **Found by** a tester, a model: after a promotion, the first holder of a key was killed while its commits failed, and the job never ran.
- **Cause.** The marker was deleted on the answer of a query. That waited for the key's saved version, but not for the round's acquire.
- **Fix.** A holder answers `ScheduleStatus.QUERY` only once the regional bucket has the acquire. That also covers pause markers and the scan for unmarked imports, and an accepted loss of zonal buckets.
- **Cost.** That query can take one more commit. A holder of 0.3.0 still answers early.
- **Test.** `IdleJobFaultTest.runsJobOfImportedKeyWhoseFirstHolderCrashesBeforeItsAcquire`.
