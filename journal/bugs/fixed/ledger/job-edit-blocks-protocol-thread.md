# A job edit blocked the protocol thread

Found by the jobs developer, a model, from a lead and in review, and shown on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `*/4 * * * *` has an invoice with an id 22 months ahead, and moves to Kolkata and back. The replica stalled and exited | `JobInvoiceIds.isPendingPeriod` completed each run up to that time | Bisection over the runs of each definition |
| From `1-59 * * * *` to `* * * * *` took 9.4 s, and `job.put` was quarantined | [The search for the nearest remaining time](added-time-shares-period.md) was cubic in the times of day | A sorted map |

**Cost.** None.

**Test.** `JobInvoiceTest.editsJobWithoutVisitingEachRunBeforeFutureInvoice` and `addsTimesToDenseScheduleWithoutComparingAllTriples`
