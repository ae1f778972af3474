# A listing ended at an absent head

Found by the damage tester, a model.

**Symptom.** With the head of a cursor deleted, a listing returned 100 of 4,500 organizations, and `export --resume` exited with 0
after 2,000.

**Cause.** `KeyPageReader` skipped names until it met the one in the cursor, and so skipped all.

**Fix.** It skips by the order of a listing: shard, then name. Cursors of earlier releases stay valid.

**Cost.** None.

**Test.** `ShardedListingTest.listsEveryKeyOnceWhenHeadOfEachCursorIsDeleted`
