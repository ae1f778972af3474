# A resent `collect` started a second collection after a restore

Found by an independent tester, a model.

**Symptom.** A declined `collect` was sent again with its key, and got a second webhook id.

**Cause.** The restore freed the id, but kept the collection.

**Fix.** `collect` and `settle` are `asIrreversible`: their retries match undone records. Gaps in the undone ranges would need the versions of those writes, and so another scan. `pay` and `void` need no mark, since a kept invoice rejects them. An export still omits those ids.

**Tests.** `RestorationTest.resentCollectStartsNoSecondCollection`, and `RestoreTwinTest`.
