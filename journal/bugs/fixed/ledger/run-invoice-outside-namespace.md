# `createRunInvoice` wrote into the application's entries

Found by the jobs developer, a model, who checked a tester's lead. No release had this bug.

**Symptom.** Called from an application's command, `Invoices.createRunInvoice` stored the invoice, its index and the counter `N` as that application's entries.

**Cause.** The method is public for the job package, and relied on its caller to be in the ledger's namespace. So did the lookup of period ids.

**Fix.** Both enter the namespace.

**Cost.** None.

**Test.** `LedgerTest.createsRunInvoiceFromTheApplicationsNamespace`
