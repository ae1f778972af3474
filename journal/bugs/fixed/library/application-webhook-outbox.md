# An application's outbox entry was taken for the ledger's

- **Found by** the library tester, a model.
- **Symptom.** An entry of an outbox named `webhook`, with an id like the ledger's and a protobuf message, could not be listed or cancelled, and was delivered.
- **Cause.** A ledger webhook of format 1 was recognized by its form alone.
- **Fix.** The ledger must also have the invoice or job that the message names. It deletes neither, except in an erasure, which removes the entry too.
- **Cost.** One entry lookup for an entry of that form.
- **Test.** `SharedKeyTest.applicationOwnsOutboxEntryThatResemblesWebhookOfFormat1`.
