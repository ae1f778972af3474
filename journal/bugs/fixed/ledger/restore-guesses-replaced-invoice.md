# A restore guessed wrongly which invoice a paid one replaces

Found by an independent tester, a model.

**Symptom.** A `collect` charged a fee again if the replacement was paid before the void, if two invoices replaced one, or if the restore undid an earlier one that had removed the replaced invoice.
The void of a declined invoice was kept without the later invoices, so repeated writes billed its usage at another period's price.

**Cause.** `CollectedInvoices` inferred replacements from the order of voids and the spans of usage lines, and did not see revived invoices.

**Fix.** Across a charge, a restore [keeps all invoices if one was voided](../../../decisions/ledger/restore-to-a-time.md#voids), and is refused if it would revive one. The inference is deleted.
The operator must then void wrong invoices, and a repeated creation or void gets 409.

**Tests.** `RestorationTest.allInvoicesAreKeptAcrossAVoidAndACharge` and `removedInvoiceIsRevivedOnlyIfNothingWasCharged`, and `RestoreTwinTest`, which no longer excludes the voids of collected invoices.
