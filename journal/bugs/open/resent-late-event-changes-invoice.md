# After a restore, a resent late event moves to an earlier invoice (open)

Found by analysis of the [restore's design](../../decisions/ledger/restore-to-a-time.md#collections).

**Symptom.** A restore removes an invoice, and keeps a later one that has billed a late event of the first one's period. If that event is sent again before the first invoice is created again, that invoice bills it at its own price, and the next one credits the quantity.

**Cause.** The kept invoice's undone events are one negative sum, which ends with its latest event. An invoice that ends earlier does not take it.

**No fix.** Exact times would need the slots of each line, which an invoice does not store. Repeating the writes in their original order avoids it.

**Test.** `RestorationTest.repeatedInvoiceOmitsResentEventOfKeptInvoice`, an expected failure.
