# `fsck --collect` caused a false `corrupt_state`

- **Found by** the tools tester, a model.
- **Symptom.** A holder lost the response to a checkpoint's head put. `fsck --collect` ran before the retry, and requests got `corrupt_state` until then. Nothing was lost.
- **Cause.** The stored head had dropped a page of an earlier round, so anyone could delete it. The holder still read its previous layout.
- **Fix.** A load that finds a page absent during a head put has the head read back, and then runs again on the new layout. Only waiting for the put's retry turned the errors into timeouts.
- **Cost.** One GET of the head.
- **Test.** `PagedStateStoreTest.reportsNoFailureForPageThatIsCollectedBeforeCheckpointIsKnownToBeSaved`.
