# The absent receiver of a refunded transfer was listed

Found by an independent tester, a model, on real processes.

**Symptom.** After a transfer to a misspelled organization was refunded, `GET /v1/orgs` listed that organization.

**Cause.** The saved rejection of the message is version 1 of that key.

**Fix.** The ledger's listing omits a key that has only saved rejections. It sends a flag with the existing query, which a holder of 0.3.0 ignores, so an upgrade needs no gate.

**Limit.** An export still has that key, because a repeated request must get its first response. A refund in a second attempt is a write of the receiver, which stays listed.

**Test.** `TransferExportTest.omitsAbsentReceiverFromListingAfterRefund`.
