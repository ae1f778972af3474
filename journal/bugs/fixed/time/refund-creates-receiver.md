# A refunded transfer created its receiver

- **Found by** the author of messages, a model.
- **Symptom.** After a transfer to an organization that was not migrated yet, its import reported a conflict.
- **Cause.** The rejection was stored as a receipt, which is an entry. Without it, a delayed attempt could be applied after the refund.
- **Fix.** From feature level 4, a key without entries saves the rejection of a first attempt under that attempt's request id, like any rejected write. It stays vacant, and an import keeps the rejection.
  The id has a timestamp, so no copy of that attempt is ever applied. The sender accepts the rejection only while the message has had no second attempt.
- **Remains.** A second attempt, as after a crash or a failed refund, stores a receipt. The organization has a head, as after any rejected write.
- **Test.** `TransferExportTest.importsOrganizationAfterTransferToItWasRefunded`, `AbsentReceiverScenarioTest`, and `MUTANT_FIRST_REJECTION_COVERS_LATER_ATTEMPTS` of `model/message.pml`.

| Rejected option | Reason |
| --- | --- |
| Let an import replace a key that has only receipts | Its holder keeps it for 15 minutes, and the import could not show that no write was applied |
| Read the receiver before the first attempt | One more round trip for each message |
| One request id for all attempts | It expires after a day, and a message does not |
