# `fsck --collect` caused a false `corrupt_state`

- **Found by** the tools tester, a model.
- **Symptom.** A holder lost the response to a checkpoint's head put. `fsck --collect` ran before the retry, and requests got `corrupt_state` until then. Nothing was lost.
- **Cause.** The stored head had dropped a page of an earlier round, so anyone could delete it. The holder still read its previous layout.
- **Fix.** A load that finds a page absent waits until the outcome of a prepared checkpoint is known, and then runs again on the new layout.
- **Cost.** Such a request waits for the head put.
- **Test.** `PagedStateStoreTest.reportsNoFailureForPageThatIsCollectedBeforeCheckpointIsKnownToBeSaved`.
