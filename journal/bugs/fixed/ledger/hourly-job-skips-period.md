# An hourly job lost a run when it moved by half an hour and back

Found by the jobs developer, a model, by giving `JobPeriodPropertyTest` hourly schedules. It was not repeated on real processes.

**Symptom.** `0 * * * *` moves from UTC to Kolkata and back. Its next run goes from 01:00 to 01:30 to 02:00, and 01:00 is never billed.

**Cause.** Each edit took the first run at or after the old next one, so the shifts added up. 0ae465f has the same rule.

**Fix.** Runs of two zones correspond by their index within an hour of UTC. That is reversible and needs no stored state, so it also holds for `event` jobs.
Edits and period times use the same mapping. Deriving the next run from its period was the other option, but `event` jobs store no periods.

**Cost.** A move from Kolkata to UTC now makes the next run 30 minutes earlier, not later.

**Test.** `JobInvoiceTest.keepsHourlyRunAcrossRevertedMoveByHalfHour` and `JobPeriodPropertyTest.givesEachPeriodOfHourlyJobOneInvoice`
