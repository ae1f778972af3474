# After one import, an edit in any later pause failed a new job

Found by an independent tester, a model.

**Symptom.** An organization and its job were created after a restore. A run became due in an ordinary pause, the job got other dates, and the run failed with `confirmation_required`.

**Cause.** `RepeatedEdits` takes every pause for that of the restore, and every job without a run for a restored one.

**Attempt, undone.** It required the import's own pause, or a run that was due before the import. In an organization that the export lacks, a run that became due between the repeated creation of its job
and the repeated edit then needed no confirmation, and could be billed twice. That run looks exactly like a new job's, and a needless confirmation is the lesser fault.
A fix needs a stored end of the restore, such as the time of the cluster's first `resume`.

**Test.** `JobUndoTest.runsEditedJobThatWasCreatedLongAfterAnImport` is expected to fail.
