# A holder of 0ae465f skipped an invoice, or marked one paid without a charge

Found by two testers of the period ids, both models.

**Symptom.** An edit moves a run from 06:00 to 05:00, and it is charged. A holder of 0ae465f then creates no invoice for another run at 06:00.
Or it collects a second invoice with 06:00 in its id, and the provider repeats the first one's answer.

**Cause.** Period ids and invoice ids share a namespace, so that unedited jobs keep their webhook ids. 0ae465f ignores period ids.

**Fix.** That release cannot run such a job correctly, so `JobGuard` stores the schedule in a form that it refuses, with the reason in its error.
A timer with a new command name would be cleaner, but an edit on the old holder replaces the timer. Both releases refuse a caller's invoice
for a period that has one. An invoice can still have another period's id when runs move onto one another. An offset on its stored
collection count gave the old holder unused ids, which [caused a second charge](old-holder-collects-moved-invoice.md); it now refuses such an invoice.

**Cost.** A job with moved runs waits on an old holder, and after a rollback needs another id. That holder shows the altered `cron`.

**Test.** `JobRollbackTest`, with processes of both releases

**Superseded.** Holders of 0ae465f no longer join, so the guards against them and their tests are deleted. Invoices follow their runs as [stored claims](../../../decisions/ledger/run-claims.md).
