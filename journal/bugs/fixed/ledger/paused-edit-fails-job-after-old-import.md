# After one import, an edit in any later pause failed a new job

Found by an independent tester, a model.

**Symptom.** An organization and its job were created after a restore. A run became due in an ordinary pause, the job got other dates, and the run failed with `confirmation_required`.

**Cause.** `RepeatedEdits` took every pause for that of the restore, and every job without a run for a restored one.

**Attempt, undone.** It required the import's own pause, which an organization that the export lacks does not have. Such an organization could then be billed twice.

**Fix.** A restore repeats all of an organization's job writes in one pause. So a resume, or a job write outside a pause, stores that the restore of that epoch has ended.
A new organization whose first job is created, becomes due and is edited in one pause is indistinguishable from a restored one, and still needs the confirmation.

**Tests.** `JobUndoTest.runsEditedJobThatWasCreatedLongAfterAnImport`, whose job is now created outside the pause, `runsRestoredJobThatIsEditedInLaterPause` and `confirmsRunThatIsEditedInPauseOfSecondRestore`.
