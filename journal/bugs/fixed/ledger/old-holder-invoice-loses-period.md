# An invoice that 0ae465f accepted did not follow an edit

Found by a tester of job periods, a model, on real processes of both releases.

**Symptom.** This release moves a job, and a holder of 0ae465f accepts a caller's invoice for its next run. After the upgrade and another move, the run was billed again.

**Cause.** That invoice has no `period_id`. Only its id named the run, and the edit changed the run's time.

**Fix.** Before an edit of a moved job, `JobInvoiceIds.adoptInvoices` records the period of each invoice that would replace a run by its id.
It writes only the index, because a `period_id` would change the webhook ids of an invoice that may be collecting.

**Cost.** Such an edit scans the job's next 100 invoice ids, within two years of its next run. An invoice beyond those is not adopted.

**Test.** `JobInvoiceTest.movesInvoiceThatOldHolderCreatedWithItsRun`

**Superseded.** Holders of 0ae465f no longer join, so the guards against them and their tests are deleted. Invoices follow their runs as [stored claims](../../../decisions/ledger/run-claims.md).
