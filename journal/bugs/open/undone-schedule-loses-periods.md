# An edit back restored a run, but not its period (partly open)

Found by a tester of the job edits, a model, on real processes.

**Symptom.** `0 0 1 * *` has March's invoice in advance, and becomes `0 6 1 * *`, `0 3,15 1 * *` and `0 6 1 * *` again. March was charged twice.
So it was with a `run_at` or two hourly schedules in between, and in a restore that repeated such edits.

**Cause.** An edit to a schedule without corresponding runs resets the period mapping. [The fix for hourly edits](../fixed/ledger/hourly-edit-changes-periods.md) also replaced the mapping's original zone.

**Fix.** Hourly edits keep that zone. A run also accepts the unused invoice of the period that a former schedule gave its time, as a moved `run_at` does.

**Cost.** Each invoice run of a job with moved runs parses up to 20 former schedules.

**What remains.** The runs still have other periods. So a restore that does not recreate their invoices gives them other webhook ids. A further move also separated a run from its advance invoice, which [stored claims](../../decisions/ledger/run-claims.md) fixed; they replaced the run's search of former schedules.

**Failed attempt.** An edit back took the mapping that its schedule had. That fixed both, but broke a restore that works: if the undone schedule has run, the next period can precede the last one.
It is then replaced by the millisecond after that, which a restore cannot derive (`JobUndoTest.repeatsWebhookIdsInRestoreIfUndoneScheduleHasRun`).
By argument, the mapping cannot depend on whether a run came between the edits, since a restore repeats them without it.

**Test.** `JobUndoTest`. `repeatsWebhookIdsOfDueRunsAfterUndoneSchedule` is an expected failure
