# A moved run whose period had an invoice accepted another

Found by a tester of job periods, a model, on real processes.

**Symptom.** A caller invoices the next run, an edit moves it, and a `POST` with the new time gets 201. The period was charged twice.

**Cause.** If every run with that time had an invoice, `InvoicePeriods.selectPeriodId` used the id as a period of its own.

**Fix.** It refuses with `already_exists`. A future run that an edit has added, and that maps to a past period, is no candidate, so its invoice is still accepted.

**Cost.** After a restore, the recreated invoice of such an added run gets that 409 too, since its `POST` equals the duplicate. The procedure uses another id for it.

**Test.** `JobInvoiceTest.refusesSecondInvoiceForPeriodOfMovedRun` and `acceptsInvoiceOfRunThatEditAddedAfterBilledPeriods`
