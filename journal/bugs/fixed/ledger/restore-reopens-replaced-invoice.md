# A restore reopened a void invoice whose replacement was paid

Found by an independent tester, a model.

**Symptom.** Both invoices had the same fee and usage, and a `collect` of the reopened one charged them again.

**Cause.** A void changes no field of a collection, so it was never kept.

**Fix.** A void is [kept across a charge](../../../decisions/ledger/restore-to-a-time.md#voids). The first fix kept only some, which [failed](restore-guesses-replaced-invoice.md).

**Tests.** `RestorationTest.allInvoicesAreKeptAcrossAVoidAndACharge`, and `RestoreTwinTest`.
