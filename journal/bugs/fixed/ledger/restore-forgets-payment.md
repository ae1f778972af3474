# A restore forgot a payment by `pay`

Found by an independent tester, a model.

**Symptom.** The paid invoice was removed or reopened, and a job or a `collect` charged it again.

**Cause.** `CollectedInvoices` compared only the fields of a collection.

**Fix.** An invoice that has become `paid` is kept. So a restore no longer undoes a wrong `pay`.

**Tests.** `RestorationTest.invoiceThatWasPaidWithoutCollectionIsKept`, and `RestoreTwinTest`.
