# A restore revives a job beside its pending replacement (open)

Found by an independent tester, a model.

**Symptom.** A second job was created to replace one, which was then cancelled. After a restore to between those writes, both jobs charge the fee without a confirmation.

**Cause.** The target has both jobs, and `JobRestores` looks only for invoices that may replace a run.

**No attempt.** A confirmation for every undone cancellation would cover it, but the restore of a wrong mass cancellation would then need one invoice by hand for each job. A narrower fix must find the organization's other invoice jobs.

**Test.** `RevivedRunTest.confirmsRunWhoseReplacementIsPendingJobOfTarget` is expected to fail.
