# A holder of 0ae465f charged a moved one-time run again

**Found by** the tools tester, a model. This release moved a job's `run_at`, and saved a caller's invoice for the former time. A successor of 0ae465f then issued and collected a second one.

**Cause.** That release ignores `run_moves`, and `JobGuard` did not cover the field.

**Fix.** Such a job is guarded until its moved run has completed, or an edit has removed it.
The first version lacked the latter, and a tester of the fix, a model, showed that 0ae465f then refused a cron job for months (`JobInvoiceTest.guardsMoveOnlyWhileItsRunIsScheduled`).

**Cost.** In a mixed fleet or after a rollback, that run waits for an upgraded holder.

**Test.** `JobRollbackTest`, with real processes of both releases.

**Superseded.** Holders of 0ae465f no longer join, so the guards against them and their tests are deleted. Invoices follow their runs as [stored claims](../../../decisions/ledger/run-claims.md).
