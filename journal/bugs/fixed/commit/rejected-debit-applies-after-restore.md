# A debit that had got 409 or 422 was applied after a restore

Found by an independent tester, a model.

**Symptom.** A forward waited in a paused holder while its resend was rejected. After a restore to before that rejection, the forward was applied.

**Cause.** The lookup skipped every undone id record, and the router and the Java client took `id_conflict` for permanent.

**Fix.** An undone record still answers its own submission. A restore frees the id of no saved rejection: the submission tag alone would not stop an HTTP caller's delayed attempt, which is another submission than its rejected retry. `id_conflict` is `unknown` while an attempt is unresolved, so the Java client then retries until its timeout.

A delayed attempt of a *successful* undone write that belongs to another submission still counts as sent again, and is applied once. The holder cannot tell it from the caller's resend.

**Tests.** Three methods of `RestoreScenarioTest`, `OrgledgerClientTest.reportsNotAppliedOnlyIfNoAttemptIsUnresolved`, which had required the wrong answer, and `MUTANT_OWN_RECORD_SKIPPED` in `restore.pml`.
