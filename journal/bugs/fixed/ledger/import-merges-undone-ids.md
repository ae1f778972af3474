# An import kept an undone record of an id in place of its live one

Found by an independent tester, a model, on real processes.

**Symptom.** An event was undone, sent again, and that resend was undone by a restore to its first write. After an export and an import, its retry counted again: 2000 in place of 1500. A transaction's retry applied twice.
An event that two restores had undone was also billed again beside its kept invoice.

**Cause.** `RequestSpool` kept only the highest version of each id. That was right until [exports had undone ids](export-omits-undone-events.md).

**Fix.** It keeps all undone records, and the latest of the others.

**Tests.** `RestoredRequestTest.countsRetryOnceAfterImportIfOnlyItsResendIsUndone` and `billsEventOfKeptInvoiceOnceIfTwoRestoresUndidItBeforeImport`.
