# An accepted zonal loss dropped the credit of a completed transfer

Found by a developer, a model, by reading.

**Cause.** The receiver returned its receipt once a zonal stream had the credit, and the sender completed the transfer for good.

**Fix.** Every answer to a message's attempt waits for a root (rule 64). If the credit is dropped before that, the sender repeats the attempt.

**Cost.** On a zonal stream a transfer completes up to 50 ms and a regional put later.

**Tests.** `ZonalTransferLossScenarioTest.completesTransferOnlyOnceRootHasCredit`, and `MUTANT_RECEIPT_BEFORE_ROOT` in `loss.pml`.
