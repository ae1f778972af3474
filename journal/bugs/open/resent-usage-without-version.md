# Repeated usage is billed again if its order among the invoices is unknown (open)

Found by an independent tester, a model, on real processes.

**Symptom.** A restore removes an invoice of 1000 units, and keeps a later, paid one with 500 late units of the first period. After those are repeated, the repetition of the first invoice has 1500, and `unbilled` is -500.

**Cause.** `ResentUsage` [compares the versions](../fixed/ledger/resent-event-is-billed-again.md) of the undone event and of the invoices. One is missing in two cases:

- The run of an `event` job has no request id, and gets version 0. That is wrong for a backdated job that was created after the removed invoice. While a negative sum is outstanding, the run of a new backdated job is also added to it, and so billed by a later invoice.
- An invoice from below feature level 4 has no `UsageMove`, and gets the version of the next one, or of the restore.

From reading, the wrong sum is also selected if one restore keeps two invoices of an event that an earlier restore has undone, and a third has credited it between them.

**Options, rejected on paper.**

| Option | Defect |
| --- | --- |
| Refuse an invoice that takes usage and leaves a negative sum behind | The correct repetition of a removed invoice does that whenever an event is not resent. No request can confirm a creation, so a job's invoice would fail at every attempt |
| Let that invoice take the sum too | The correct repetition then has the credit of another period, at its own price |
| Ignore a removed invoice whose whole line is in the restored state | It passes the tester's scripts, but fails once that invoice has one undone event |

**Design, not tried.** The change history has both versions. `Restoration` could pass them with the plan: that of each creation without a move, and for each invoice and job, the last run before it. That changes the input of the public `Restoration.COMMAND`.

**Tests.** `RestorationTest.repeatedInvoiceOmitsBackdatedJobRunOfKeptInvoice` and `repeatedInvoiceOmitsResentEventOfKeptInvoiceFromFeatureLevel3`, expected failures.
