# A change of time zone dropped a run

Found by the billing tester, a model.

**Symptom.** Moving `0 1 L * *` from UTC to London in October 2027 skipped that month.

**Cause.** Equal offsets at the old run were taken to mean that it is a run in the new zone too. That is false in a repeated or
skipped hour. Review found a second way: after a move far enough east, the next periods are before the last run, and were skipped.

**Fix.** The old run stays only if it is the new schedule's run for the same local time. Periods that would not be after the last
run are scheduled in the milliseconds after it.

**Cost.** Each such period counts toward the 100 earlier definitions.

**Test.** `JobPeriodPropertyTest`, which failed at seed 3.

**Failed attempt.** At first a postponed run did not record its date, so a later edit of the time of day billed that date again, and
`0 */6 * * *` still lost a run. The billing tester found both; `JobEditTest` has a test for each.
