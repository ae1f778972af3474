# A restore reopened a void invoice whose replacement was paid

Found by an independent tester, a model.

**Symptom.** Both invoices had the same fee and usage, and a `collect` of the reopened one charged them again.

**Cause.** A void changes no field of a collection, so it was never kept.

**Fix.** A void that precedes the creation of a kept invoice is [kept](../../../decisions/ledger/restore-to-a-time.md#collections), unless only removed invoices had taken its usage.

**Tests.** `RestorationTest.voidIsUndoneUnlessAKeptInvoiceMayReplaceIt`, and `RestoreTwinTest`.
