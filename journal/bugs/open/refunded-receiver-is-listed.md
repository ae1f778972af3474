# The absent receiver of a refunded transfer is listed (open)

Found by an independent tester, a model, on real processes.

**Symptom.** After a transfer to a misspelled organization is refunded, `GET /v1/orgs` lists that organization, and `export` counts it.

**Cause.** The saved rejection of the message is version 1 of that key.

**Design, not tried.** The listing could omit a key that has only rejections. An export must keep them, because a repeated request gets its first response.

**Test.** `TransferExportTest.omitsAbsentReceiverFromListingAfterRefund`, an expected failure.
