# Repeated usage was billed again if its order among the invoices was unknown

Found by independent testers, models, on real processes.

**Symptom.** A restore removed an invoice of 1000 units, and kept a later, paid one with 500 late units of the first period. After those were repeated, the repetition of the first invoice had 1500, and `unbilled` was -500.

**Cause.** `ResentUsage` [compared the versions](resent-event-is-billed-again.md) of the undone event and of the invoices, and guessed what it lacked:

- The run of an `event` job got version 0. While a negative sum was outstanding, a new backdated run was also added to it, and billed a period late.
- An invoice from below feature level 4 got the version of the next one.
- If two kept invoices had the event, a rule of thumb selected the sum. It failed if a third invoice had credited the event between them.

**Fix.** A restore that inserts an invoice with usage stores the moves that it undoes. `UndoneWriteScan` reads the rest from the change history: the version of each timer's event, and the creations and voids from below level 4.
For a repeated event, `EventReplay` applies all those moves to that one event, which shows the sum that has its negative quantity. The periods and their rules are deleted.

| Option | Defect |
| --- | --- |
| Refuse an invoice that leaves a negative sum behind (on paper) | The correct repetition of a removed invoice does that whenever an event is not resent |
| Let that invoice take the sum too (on paper) | The correct repetition then has the credit of another period, at its own price |
| Store each job's last run before each invoice (on paper) | A later restore's target can lie within such a range, and an edited job's new run within it would count as repeated |
| The replay alone (built) | 3 of 1,400 random organizations failed. In each, the target had been undone when a kept invoice was created, so that invoice took restored events that it had never billed, or left one that it had |
| The replay, and a refusal of such a target | Chosen |

**Cost.** A restore cannot return to an undone state if an invoice with usage was created since and is paid or collected; the operator resends those writes instead. Nor can it pass a restore of 0.3.0 that has kept such an invoice.
A restore that inserts such an invoice reads the undone changes once more. A repeated event read the invoices since its restore, until [this fix](resent-event-reads-every-invoice.md). `Restoration.COMMAND` takes a `RestoreRequest`.

**Limit.** An event is recognized by its id, and a timer's by its timer, meter and timestamp. Below level 4, the record of an application's own timer does not name it, so its event is new usage.

**Tests.** In `RestorationTest`: `repeatedInvoiceOmitsBackdatedJobRunOfKeptInvoice`, `repeatedInvoiceOmitsResentEventOfKeptInvoiceFromFeatureLevel3`, `runOfNewEventJobStaysInItsPeriodBesideNegativeSum`, `eventOfTwoInvoicesThatOneRestoreKeepsOffsetsNegativeSumOfNewerOne` and `refusesUndoneTargetIfLaterInvoiceWithUsageIsPaid`.
`RepeatedTimerUsageTest` has an application's timer. `RandomResendTest` checks every unit on every invoice; without the fix, 14 of its 300 organizations fail.
