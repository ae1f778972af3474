# A run that 0ae465f had refused got a later price

Found by a tester of the period ids, a model, on real processes. The case was rebuilt from the code.

**Symptom.** A moved job has a due run at the old price, and a holder of 0ae465f refuses it. After the upgrade, an identical `PUT` gives that run the new price.

**Cause.** The refusal is a failure of the timer, and a `PUT` repairs a failed job by replacing the actions of its due runs.

**Fix.** A timer whose last error is the guard's has not failed, for a `PUT` and for `status`.

**Cost.** If the run had failed before the refusal, a `PUT` repairs it only after its next attempt.

**Test.** `JobInvoiceTest.keepsActionOfDueRunThatOldHolderRefused`, `JobPeriodPropertyTest`, and `JobRollbackTest` with both releases

**Superseded.** Holders of 0ae465f no longer join, so the guards against them and their tests are deleted. Invoices follow their runs as [stored claims](../../../decisions/ledger/run-claims.md).
