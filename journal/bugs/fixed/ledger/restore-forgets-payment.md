# A restore forgot a payment by `pay`

Found by an independent tester, a model.

**Symptom.** The paid invoice was removed or reopened, and a job or a `collect` charged it again.

**Cause.** `CollectedInvoices` compared only the fields of a collection.

**Fix.** An invoice that has become `paid` is kept. So a restore no longer undoes a wrong `pay`. The same kind of fault reopened a void invoice whose replacement was paid; such a [void is kept](../../../decisions/ledger/restore-to-a-time.md#collections) too.

**Tests.** `RestorationTest.invoiceThatWasPaidWithoutCollectionIsKept` and `voidIsUndoneUnlessAKeptInvoiceMayReplaceIt`, and `RestoreTwinTest`.
