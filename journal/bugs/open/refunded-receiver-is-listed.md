# The absent receiver of a refunded transfer is listed (open)

Found by an independent tester, a model, on real processes.

**Symptom.** After a transfer to a misspelled organization is refunded, `GET /v1/orgs` lists that organization, and `export` counts it.

**Cause.** The saved rejection of the message is version 1 of that key.

**Failed attempt.** Commit 10fc6d1f omitted from the listing every key that has only rejections. The acceptance test then had 33 violations: a listing must include each version that a client has seen, also that of a rejected debit on a new organization.
The commit was reverted. A fix would have to tell a message's rejection from a client's. An export must keep both, because a repeated request gets its first response.

**Test.** `TransferExportTest.omitsAbsentReceiverFromListingAfterRefund`, an expected failure.
