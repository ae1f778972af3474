# An edit back restored a run, but not its period

Found by a tester of the job edits, a model, on real processes.

**Symptom.** `0 0 1 * *` has March's invoice in advance, and becomes `0 6 1 * *`, `0 3,15 1 * *` and `0 6 1 * *` again. March was charged twice.
So it was with a `run_at` or two hourly schedules in between, and in a restore that repeated such edits.

**Cause.** An edit to a schedule without corresponding runs resets the period mapping. [The fix for hourly edits](hourly-edit-changes-periods.md) also replaced the mapping's original zone.

**Fix.** Hourly edits keep that zone. A run also accepts the unused invoice of the period that a former schedule gave its time, as a moved `run_at` does.

**Cost.** Each invoice run of a job with moved runs parses up to 20 former schedules.

**What remained.** The runs still have other periods. So a restore that did not recreate their invoices gave them other webhook ids, and charged twice. A further move also separated a run from its advance invoice, which [stored claims](../../../decisions/ledger/run-claims.md) fixed; they replaced the run's search of former schedules.

**Failed attempt.** An edit back took the mapping that its schedule had. That fixed both, but broke a restore that works: if the undone schedule has run, the next period can precede the last one.
It is then replaced by the millisecond after that, which a restore cannot derive (`JobUndoTest.repeatsWebhookIdsInRestoreIfUndoneScheduleHasRun`).
By argument, the mapping cannot depend on whether a run came between the edits, since a restore repeats them without it.

**No restore can derive that id.** Take one export, and a run that is due when the edits are repeated. In one history the source made the edits after that run, and used its old period. In the other it made them before,
and used the new period, or other runs. The restored cluster gets the same export and the same requests in both, so whichever id it sends is a second charge in one of them. The same holds for any edit that removes a run.

**Second fix.** The run therefore asks. While a key is paused after a lossy restore, and its job has made no run since, an edit adds its schedule to the due runs (`RepeatedEdits`).
An invoice run whose period one of those schedules lacks fails with `confirmation_required`, until a caller's invoice claims it. The documented procedure already creates that invoice, so it sees no failure.

| Option, compared on paper | Why not |
| --- | --- |
| Issue the invoice without collecting it | Nothing reports it, and a later `collect` charges twice |
| Fail every run that was due at a restore | Stops all jobs after each restore, although their ids repeat |
| Let `retry` confirm the run | Scripts that retry failed jobs would confirm it |

**Limits.** A `webhook` job has no invoice that could claim its run. Its due run was sent under its old period; it is now parked, so that an operator sends or deletes it (`JobUndoTest.parksDueWebhookWhosePeriodIsMissingInRepeatedEdit`).
An edit that the operator does not repeat is one of the writes that a restore loses.

**Tests.** `JobUndoTest.billsNoDueRunWhosePeriodIsMissingInRepeatedEdit`, and `repeatsWebhookIds…`.
