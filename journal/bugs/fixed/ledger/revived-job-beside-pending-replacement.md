# A restore revived a job beside its pending replacement

Found by an independent tester, a model.

**Symptom.** A second job was created to replace one, which was then cancelled. After a restore to between those writes, both jobs charged the fee without a confirmation.
A developer, a model, found two more cases. A revived `event` job added its usage again, and a cancelled job whose next three runs were paid in advance needed a confirmation only for the first.

**Cause.** `JobRestores` looked for invoices that may replace a run, and its record ended with the first run after the restore. Nothing stored shows what replaces a run.

**Fix.** [One rule](../../../decisions/ledger/restore-to-a-time.md#undone-job-edits): no run of a job that a restore has changed takes effect until a caller confirms that run or the job. The search for replacements and its record are deleted.

**Cost.** Each changed job needs one `retry?confirm_not_charged=true`. Invoices have a new field at feature level 4.

**Tests.** `RevivedRunTest` and `ReplacedJobTwinTest`.
