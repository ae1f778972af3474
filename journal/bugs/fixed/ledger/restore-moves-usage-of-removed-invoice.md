# A restore moved a removed invoice's usage into a later period

Found by an independent tester, a model.

**Symptom.** With one invoice removed and the next one kept, the first period's usage was billed at the third one's price.

**Cause.** The kept invoice took all restored usage before its end, and returned the surplus as one sum at that end.

**Fix.** `RestoredUsage` repeats all invoices and voids since the target in their order, and a kept invoice takes only what no removed one had. Limiting it to the span of its line would fail after one late event. A void now stores the newest invoice number, which gives that order.

**Tests.** `RestorationTest.removedInvoiceGetsItsUsageAgain`, and `RestoreTwinTest`.
