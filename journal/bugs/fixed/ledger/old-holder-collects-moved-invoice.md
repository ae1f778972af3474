# A collection on 0ae465f was charged again after a restore

Found by a tester of the period ids, a model, on real processes. The case was rebuilt from the code.

**Symptom.** The export has the open invoice of a moved run. A holder of 0ae465f collects it. After a restore, the repeated `collect` has another webhook id.

**Cause.** That release derives the id from the invoice's id, and this one from its period. Only jobs had a guard.

**Fix.** Such an invoice is stored with a status that 0ae465f does not know, until it is paid or void. A collecting one needs that too, or a
"declined" on the old holder would store it as open. The offset of the collection count, and the check for ids that the old holder had used, are gone.

**Options compared by argument.**

| Option | Verdict |
| --- | --- |
| Derive a caller's collections from the invoice's id | An invoice that is recreated and collected would not repeat the id of its run, even without an old holder |
| Store the period id as the invoice's id | The old holder would return another period's invoice where runs overlap |
| Require a confirmation in a restored cluster | Nothing records that an old holder has served, so every moved invoice would need one |

**Cost.** On an old holder such an invoice cannot be changed, and its answer is recorded only after the upgrade. The error is `invalid_status`,
but does not name the cause: 0ae465f prints the unknown status as `nized`, and quotes no stored text in that check.

**Test.** `JobInvoiceTest.repeatsWebhookIdOfCollectionThatOldHolderWasAskedFor`, `JobPeriodPropertyTest`, and `JobRollbackTest` with both releases

**Superseded.** Holders of 0ae465f no longer join, so the guards against them and their tests are deleted. Invoices follow their runs as [stored claims](../../../decisions/ledger/run-claims.md).
