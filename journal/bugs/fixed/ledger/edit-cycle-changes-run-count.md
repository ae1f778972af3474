# A cycle of edits added or dropped a run

Found by a tester of the job edits, a model, on real processes.

**Symptom.** `0 0 * * *` UTC, then `0 19` New York, `0 0` New York and `0 0` UTC again gave four invoices or events for three days. The reverse order gave two.
The jobs developer, a model, found a shorter cycle: a job that is created at 15:00 with `0 0`, and edited to `0 18` and back, ran at once for the midnight before its creation.

**Cause.** Each edit is right by its own rule. One that [keeps the instants](same-instant-edit-changes-period.md) changes the local date, and the other two keep it, so the cycle moves the job by a day.
No rule that sees only the old and the new definition can keep all three and add up.

**Fix.** `ScheduleHistory` stores the last 20 schedules, each with its distance to the current one. An edit back to one of them uses that distance, or its former next run if no run has become due since.
`JobEdit` computes one shift for the next run and for the periods. The periods depend only on the sequence of edits, so a restore reproduces them.

**Cost.** A new field. The edit that closes such a cycle runs once more, or waits a day longer, than its own rule says. Runs that a cycle has already added or dropped stay so.

**Options.**

| Option | Verdict |
| --- | --- |
| Edits with no run between them count as one | Breaks the restore, as shown below. By argument it also drops runs: a yearly job becomes monthly on January 5 and moves to Tokyo on January 31 at 20:00, and as one edit that omits February 1 |
| Relate every definition to the job's first | By argument: a year after the move to `0 19` New York, a plain edit to `0 18` skips a day |
| Use `former_schedules` | By argument: `event` jobs have none, and with them 0ae465f would refuse those jobs |

**What remains, and why no rule fixes it.** Take `0 0` UTC, then `0 19` New York, then `0 18` New York.

1. If a run separates the edits, the first keeps the instants and the second the local date. The period of February 5 then runs on February 4 at 18:00.
2. A restore repeats both edits with no run between them, and must get that result. Its export and requests are the same whether or not a run had separated them.
3. One combined edit keeps the local date, as in 0ae465f, and runs that period on February 5.

So two edits can equal the combined one only if a single edit or the restore is wrong. On real processes, a restore that sent the combined edit had its next run a day later than the original cluster, and one that sent both edits did not.

**Second fix.** At feature level 4, such a second edit gets `confirmation_required` unless a run separates the two. The caller can edit back and send one edit, so an accepted sequence of moves has the shift of the direct edit.
An edit in the pause of a restore is accepted, by step 2. That costs a refusal where 0.3.0 applied the edit.

**Test.** `JobInvoiceTest.keepsRunsAcrossEditsThatEndAtOriginalDefinition` and the two cycle tests of `JobPeriodPropertyTest`. For the second fix, `refusesSecondEditThatDiffersFromOneCombinedEdit` and `givesAcceptedEditsTheNextRunOfOneCombinedEdit`.

**Redoing edits.** A tester, a model, made two such edits, undid both in one, and redid both in one. The job got the run count of the combined edit: 101 or 103 instead of 102.
Without the history, the errors of the last two edits cancelled. Keeping the undone schedules fixes that, but then an unrelated edit to one of them, months later, adds or drops a run.
The two cases can have the same sequence of definitions, which is all that a restore repeats, so it remains possible in a restore, or if runs separate the edits. Otherwise the second fix refuses the second edit.
