# After a restore, a late event moved usage between invoices

Found by analysis of the [restore's design](../../../decisions/ledger/restore-to-a-time.md#collections). The restore removes an invoice, and keeps a later one that has billed a late event of the first one's period.

| Symptom | Cause | Fix |
| --- | --- | --- |
| If the event was sent again first, the repeated invoice billed it, and the next one credited it | A slot does not show which of its events are billed | The restore stores the invoices' periods and versions. The event's undone version shows that the kept invoice has billed it, so it becomes a returned sum |
| If the kept invoice had only that event, the repeated one credited it | The negative sum ended with the event | It ends after the removed periods |
| After a second restore, the repeated invoice was empty | That restore did not know the removed invoice, and gave its usage to the kept one | The first restore stores it. It reserves that usage only against the invoices from before its removal; my first version also kept it from its own repetition |

To split the negative sum by time was rejected: the repeated invoice would then take a credit whenever the writes are repeated in their original order.
Invoices from below feature level 4 have no stored version, so the first case still needs that order for them.

**Cost.** `Transaction.listUndoneRequestVersions`. A new event tests one empty list.

**Tests.** `RestorationTest.repeatedInvoiceOmitsResentEventOfKeptInvoice` and `repetitionOfRemovedInvoiceKeepsItsUsageInSecondRestore`.
