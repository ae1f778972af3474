# The manual's query changed identifiers, or failed

**Found by** an independent tester, a model. DuckDB read identifiers as UUIDs or dates, and found no columns if the first 32 files had no invoice.

**Fix.** The query states its `columns`.

**Test.** `ImportedInvoiceExportTest.queryOfManualListsUnpaidInvoices` runs the manual's text in DuckDB, which CI installs.
