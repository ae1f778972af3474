# A restore revived a cancelled job whose replacement was paid

Found by an independent tester, a model.

**Symptom.** After the target, a job was cancelled, and another job or a caller's invoice billed its fee. The revived job charged it again.

**Cause.** A kept invoice affected only the job that its id names.

**Fix.** If a restore keeps an invoice that replaces no run, the due runs of each job whose edit or cancellation it undoes fail with `confirmation_required`; after a cancellation, so does the next run. An unrelated invoice causes such confirmations too.

The first version deleted the job's record after that run. A second restore then removed the confirming invoice and billed the run, so the record now stays, and later restores keep it.

**Tests.** `RestorationTest.runOfRevivedJobNeedsConfirmationIfAnotherInvoiceMayReplaceIt`.
