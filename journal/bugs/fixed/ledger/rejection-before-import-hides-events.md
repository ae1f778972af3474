# A rejection before an import hid the first invoice's events

Found by an independent tester, a model, on real processes.

**Symptom.** A transfer to an absent organization was refunded, and that organization was then imported. The listing of its first invoice's events got `history_unavailable`.

**Cause.** `EventListing` [skipped an import](import-hides-later-times.md) only before the first record, but the saved rejection has a record.

**Fix.** It also skips an import that only rejections precede.

**Test.** `ImportedHistoryTest.listsEventsAfterImportThatFollowsRejection`.
