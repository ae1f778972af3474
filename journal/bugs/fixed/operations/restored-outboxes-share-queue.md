# Restored outboxes shared one queue

Found by the tools tester, a model.

**Symptom.** A collection waited 40 s behind 600 unanswered job webhooks.

**Cause.** Restored entries were stored as in format 1, to keep the content hash.

**Fix.** They move to their own queues after the hash is computed. Entries that are already stored move at their first attempt.

**Cost.** None.

**Test.** `ScheduledImportTest.givesEachRestoredOutboxItsOwnQueue`
