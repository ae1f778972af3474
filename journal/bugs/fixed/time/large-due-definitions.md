# A job with large payloads refused its 33rd due definition

Found by a tester, a model.

**Symptom.** With payloads of 250 KB, edit 33 in one pause got `limit_exceeded`. The manual allows 100.

**Cause.** All definitions with due runs were in the job's entry, which has at most 8 MiB.

**Fix.** Beyond 1 MiB, `JobActionStore` gives each action its own entry, which its last run deletes. Smaller jobs are stored as before,
so 0ae465f can run them. The due runs of a repaired job share one entry, since one write could not hold 100 copies.

**Cost.** A new field and entry. A holder of 0ae465f refuses such a job until those runs are done.

**Test.** `JobEditTest.keepsDueRunsOfHundredLargeDefinitions` and `LargeJobTest`
