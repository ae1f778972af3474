# `hasInvoice` missed an invoice in an application command

Found by a tester of the invoice fixes, a model.

**Symptom.** `Invoices.hasInvoice` returned false for an existing invoice, if an application command called it. No release had
this bug.

**Cause.** The fix for period ids removed the call that enters the ledger's namespace. The ledger's own callers are already in it,
so no test failed.

**Fix.** The method enters the namespace again.

**Cost.** None.

**Test.** `LedgerTest.findsAnInvoiceFromTheApplicationsNamespace`
