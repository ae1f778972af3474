# The restore procedure charged usage twice, and stored erased entries

Found by a tester of the tools, a model. The last two rows were found by the developer, a model.

**Symptom and cause.** A recreated invoice is marked paid, so any usage that it lacks is charged again by the next one. Each mistake was put into the test's
procedure by itself, on 60 seeded organizations:

| The procedure | Failed comparisons |
| --- | --- |
| Recreated invoices while the runs of `event` jobs were still due | 25 |
| Omitted the later void of an invoice in the backup | 6 |
| Repeated transactions from before an erasure | 8 |
| Voided each invoice before the next one, which then took usage that it had not billed | 6 |
| Repeated `entry_version` conditions, which fail since versions differ | 14 |

**Fix.** Only the manual changed. It repeats all writes in their original order, with the runs of `event` jobs as events. An event with the negative quantity
then offsets each run that is still due.

**Rejected.** Resuming before the invoices: that sends the backup's collections, runs invoice jobs, and a later run defers its whole quarter hour. Cancelling the
`event` jobs: a `PUT` resumes their due runs, so they would need other ids. All voids before all invoices: it has the mistake of the fourth row.

**Cost.** The operator needs the order of each organization's writes, which the `version` of their answers gives. Meter totals are right again only after `resume`.

**Test.** `RestoreReplayTest`, which checks the procedure and also passes on the earlier code. Its runs are due from the start, so it has no run that an edit removes or omits.
