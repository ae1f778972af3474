# A holder of 0ae465f skipped two runs for one invoice

Found by a tester of the period ids, a model, on real processes. The case was rebuilt from the code.

**Symptom.** `0 9-11 * * *` moves to Berlin, a caller invoices 09:00, and the edit is reverted. After a rollback the day has two invoices.

**Cause.** The revert removed the guard, but the invoice still had the id of one run and the period of another. The old holder found both in
its index. This release gave the invoice to the first of the two runs, and billed the other under a webhook id of neither.

**Fix.** A job that has ever moved its runs keeps the guard. A run leaves an invoice with its id to the pending run that has its period.

**Cost.** Reverting an edit no longer makes the job usable on 0ae465f.

**Test.** `JobInvoiceTest.billsEachPeriodAfterRevertedEditAndRollback`, `JobPeriodPropertyTest`, and `JobRollbackTest` with both releases

**Superseded.** Holders of 0ae465f no longer join, so the guards against them and their tests are deleted. Invoices follow their runs as [stored claims](../../../decisions/ledger/run-claims.md).
