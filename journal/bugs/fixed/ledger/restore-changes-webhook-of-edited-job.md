# A restore sent one run's webhook under a second id, or with another body

Found by an independent tester, a model.

**Symptom.** The restore undid an edit of `run_at` or `payload`, and the run that followed it.

**Cause.** The repeated run derives both from the restored definition.

**Fix.** As many runs as the edited job had, and those that a repeated edit lacks, enqueue their webhooks as parked. The operator sends or deletes each with the existing requests. Failing the run would block the later ones, and would need a new request to confirm or skip it.

**Tests.** `RestorationTest.webhookThatWasSentAfterAnUndoneEditIsParked`.
