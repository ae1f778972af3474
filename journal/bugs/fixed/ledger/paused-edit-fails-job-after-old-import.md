# After one import, an edit in any later pause failed a new job

Found by an independent tester, a model.

**Symptom.** An organization and its job were created after a restore. A run became due in an ordinary pause, the job got other dates, and the run failed with `confirmation_required`.

**Cause.** `RepeatedEdits` took every pause for that of the restore, and every job without a run for a restored one.

**Fix.** It requires the import's own pause, which `Transaction.isPausedByRestore` reports, or a run that was due before the import. The second case is an organization that the export lacks, which the operator pauses.

**Cost.** In such an organization, a run that becomes due between the repeated creation of its job and the repeated edit needs no confirmation. It looks exactly like a new job's.

**Test.** `JobUndoTest.confirmsRunOnlyIfItsEditMayBeRepeated`.
