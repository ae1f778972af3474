# After the restore of an export, the erasure of a sender could not be repeated

Found by an independent tester, a model.

**Symptom.** It got 409 `message_conflict`, which was saved under its original key, and the erased content was served again.

**Cause.** An erasure needs all sent messages completed, and the restore's pause held those that were pending in the export.

**Fix.** During that pause the refusal is not saved. The HTTP API then resumes the organization's messages, which had completed before the original erasure, and retries until its timeout. Keeping the messages across the erasure would have kept their content.

**Tests.** `TransferExportTest.repeatedErasureOfSenderFirstDeliversItsTransfers`.
