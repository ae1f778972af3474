# A later part lowered `reject_events_before`

Found by the tools tester, a model.

**Symptom.** An event before the first part's time was saved.

**Cause.** The last value won, also for `next_invoice_number`.

**Fix.** The highest applies.

**Cost.** None.

**Test.** `ImportCommandTest.appliesTheHighestFloorAndInvoiceNumberOfAllParts`
