# A restore charged a rescheduled job twice

Found by an independent tester, a model.

**Symptom.** After the target, `run_at` was edited, and the run was paid. The restored job billed its run again, under another webhook id.

**Cause.** The kept invoice claimed the run of its period, which the restored job lacks. Any edit of the dates had that effect, and so had the repetition of an edit after the old run had become due.

**Fix.** `JobRestores` records such invoices, and the runs that they may have replaced fail with `confirmation_required` ([decision](../../../decisions/ledger/restore-to-a-time.md#undone-job-edits)). An invoice or webhook run reads one more entry.

**Tests.** `RestorationTest.runThatAnUndoneEditHasMovedNeedsConfirmation`, and `RestoreTwinTest`.
