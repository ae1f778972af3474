# A restored organization ran a job before `resume`

Found by the tools tester, a model.

**Symptom.** A repeated job edit fired before the events were resent. Its invoice was 0, and the next one charged the usage again.

**Cause.** Only keys with pending work were paused, and an erasure ended that pause.

**Fix.** A restore pauses every key that is not vacant, with a value that survives `clearKey`. The pause is added after the
content hash, so earlier restores can be repeated. The procedure resends events before job edits. A cluster-wide pause would also
cover organizations that are newer than the export, but an operator who resumes through HTTP alone would never end it, and new
customers would not be billed; the procedure pauses those.

**Cost.** Every restored key needs `resume`, which gives it a holder, and its collections wait until then. A holder of the earlier
release honors the pause, but ends it at an erasure.

**Test.** `RestoreProcedureTest.runsNoRepeatedJobBeforeTheResume`
