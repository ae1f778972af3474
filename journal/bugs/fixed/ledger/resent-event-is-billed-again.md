# A resent event was billed again beside a kept invoice

Found by an independent tester, a model, on real processes.

**Symptom.** A restore kept a paid invoice with a late event, which was then sent again. The correction of the earlier period's invoice billed that event a second time, and a later invoice credited it at another price.

**Cause.** The restore stores the undone quantity as one negative sum at the end of the kept line, while the resent event went to the slot of its own time. A period could end between them.
[An earlier fix](resent-late-event-changes-invoice.md) moved the event only if a removed invoice preceded the kept one, and to a later time than the sum's.
Its periods also had no meters, so the tester broke it with a removed invoice of another meter. Such an invoice also moved the negative sum past the end of the kept one's period, whose replacement after a void then billed all its events twice.

**Fix.** For each meter, the restore records which events each invoice took, and the time of its negative sum. Every resent event of a kept line is added to that sum, so no invoice takes one without the other.
That includes the repeated runs of `event` jobs. An event of a meter that the invoice did not price stays in its slot, and a removed invoice that lists a meter as unpriced does not move its sum.

To refuse an invoice that ends within a negative sum, or that leaves `unbilled` negative, was rejected on paper: the correct repetition of a removed invoice does both.

**Limit.** The event is recognized by its undone id. Under a new id it is new usage, which the negative sum offsets only on an invoice that takes both.

**Cost.** A restore writes one more entry for each meter of a kept invoice, and the run of an `event` job reads one.

**Tests.** `RestorationTest.correctedInvoiceOmitsResentEventOfKeptInvoice`, `invoiceOfOtherMeterDoesNotHideResentEventOfKeptInvoice`, `replacementOfKeptInvoiceBillsResentEventOnce` and `earlierPeriodHasOnlyRepeatedUsageThatKeptInvoiceLacks`.
