# A large restore reported success and restored nothing

Found by an independent tester, a model.

**Symptom.** Once the old values since the target exceeded 1/64 of the heap, `restore` exited with 0 and empty lists. It still freed the request ids, so resent events counted twice.

**Cause.** Beyond its memory limit, `PastRead` collects only the ranges that its reader requests. The planner took the collected names for all changed ones, and requested none.

**Fix.** The values are private to `PastView`. The planner gets the names from a method that reads the range of all names, so the plan is complete or `limit_exceeded`. A plan may use 19 MiB with any heap, which covers its documented limits. Entries that have returned to their past value still count towards that.

**Tests.** `HistoryCommandsTest.restorePlanBeyondTheMemoryLimitIsCompleteOrRefused`.
