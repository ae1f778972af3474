# A second restore, or a replaced webhook job, repeated a run

Found by an independent tester, a model.

**Symptom.** A job charged a replaced fee after two restores, or sent a webhook under a second id. A revived job sent the webhook that its replacement had sent.

**Cause.** A later restore overwrote `was_cancelled`, recorded nothing for a job that it removed, and trusted an earlier one's removed periods. Webhooks ignored cancellations.

**Fix.** A record only rises, and covers absent jobs. Invoices and webhooks share [one condition](../../../decisions/ledger/restore-to-a-time.md#undone-job-edits), without the exemption for removed invoices.
That costs more confirmations and parked webhooks: the due runs after any undone creation or edit, and the first later run of a revived job.

**Tests.** In `RestorationTest`: `secondRestoreKeepsTheRecordOfACancellation`, `jobThatARestoreHasRemovedCountsAsCancelled`, `runWhoseInvoiceWasRemovedNeedsConfirmationIfAKeptOneMayReplaceIt` and `webhookThatAnUndoneJobHasSentIsParked`.
