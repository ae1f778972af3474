# An invoice listed too few events, or another invoice's

**Found by** an independent tester, a model, on real processes of 0.3.0.

| Symptom | Cause |
| --- | --- |
| After a restore, an invoice listed too few events | They were assigned to the kept invoice, and the check of the sum was skipped |
| A corrected invoice listed a deferred event | The deferral was inferred from the line's latest time |
| Two replacements listed the same event | Voided lines were matched by their values |

**Fix.** The commands [record what they move](../../../decisions/state/past-reads.md#the-events-behind-an-invoice). A listing includes a restore's adjustment, so it adds up to the line after a restore too.
An invoice from below feature level 4 gets the exact events or 410.

**Tests.** `InvoiceEventListingTest` and `RandomInvoiceEventsTest`, which also passed 900 further seeds at each level.
