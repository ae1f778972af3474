# The feed accepted the cursor of another cluster, and a change export refused that of a predecessor

Found by two independent testers, both models. After a lossy promotion or a restore, the feed skipped or repeated changes with status 200. After a lossless promotion, `export --since` failed.

A cursor had only times, and the export compared cluster ids.

From feature level 4 on, a cursor begins with its cluster's id, and a promoted cluster stores the cut of each predecessor. A cursor past that cut gets 410, with the time from which to delete changes and the cursor at which to continue. Any other cluster's cursor gets 410 too.
A cursor without an id is refused if it lies between the cut and the promotion, and an export takes its id from the manifest. Such a cursor that the old primary issued after the promotion, or another cluster did, cannot be recognized.

Cost: one GET of `cluster` for each page, and 17 more characters.

Tests: `LostWritesTest.repeatsNoTransferNumberAndNoChangeAfterLossyPromotion` and `continuesChangeExportOnlyInSuccessor`.
