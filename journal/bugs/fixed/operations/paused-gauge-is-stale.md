# `paused_imported_keys` was stale after a large resume

**Found by** the tools tester, a model, who saw the old count for 25 s. One rerun of that script did not show it, so the cause is from the code.

**Cause.** The next listing was scheduled only after the check of stale markers, which takes up to 1,000 keys one at a time. After a resume, every listed marker is stale.

**Fix.** The listing has its own schedule. At most one check runs.

**Cost.** None.

**Test.** `PausedImportMonitorTest`.
