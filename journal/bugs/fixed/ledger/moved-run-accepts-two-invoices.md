# A moved one-time run accepted an invoice under each of its times

**Found by** the client tester, a model. A caller that invoiced `JOB-next_run_at` before and after an edit of `run_at` was charged twice. A cron job answers 409.

**Cause.** Only the run itself read its moves.

**Fix.** The creation of an invoice checks the run's other times too. A tester of the fix, a model, found that `JOB-FORMER_TIME_` still named no run after the move (`replacesMovedRunWithPeriodIdOfItsFormerTime`).

**Cost.** An additional invoice cannot have the former time of a pending run as its id.

**Test.** `JobInvoiceTest.refusesSecondInvoiceOfMovedOneTimeRun`.
