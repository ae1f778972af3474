# A restore revived a run whose fee another invoice had charged

**Found by** an independent tester, a model, on real processes, after two earlier rounds of fixes to the same rule.

**Symptom.** A fee was charged twice after a restore, without a confirmation, in four cases. Another job's invoice had charged it, after a merge of two jobs or an undone restore.
Or a caller's invoice had, after an edit or a cancellation with a new creation, and the restored run was still in the future.

**Cause.** Two exemptions guessed that a kept invoice replaces nothing: if it matches a run of its own job, and if the restored run follows the restore.

**Fix.** Both are deleted. If a restore undoes a change of a job and keeps any invoice that is not that job's, the job's invoice runs need confirmation up to the first one after the restore.

**Cost.** More confirmations.

**Tests.** `RestorationTest.runOfRevivedJobNeedsConfirmationIfAnotherJobHasChargedItsFee` and `futureRunNeedsConfirmationIfAnUndoneEditHasMovedItsFeeToAnInvoice` failed without the fix.
