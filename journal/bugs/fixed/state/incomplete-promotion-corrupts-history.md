# After an incomplete promotion the history had versions twice, and a read never ended

Found by an independent tester, a model. The feed had the versions 2, 3, 4, 2, 3, 4, 5 of an organization, and twice its usage. One `GET …/changes` sent store requests forever, and `fsck` reported corrupt manifests.

The standby archived the records of keys that it lacked, and the promoted cluster assigned those versions again. A scan then restarted at the same gap.

The promotion now removes the records above each incomplete key's version, and first ends the shared history before the earliest of them, so that a consumer who has read them is told. A scan fails at a gap that does not advance it.
To continue such keys above their archived versions was rejected: the feed would still count every resent event twice.

Cost: the promotion rewrites the files that have such records.

Test: `LostWritesTest.continuesKeyThatPromotionLacks`.
