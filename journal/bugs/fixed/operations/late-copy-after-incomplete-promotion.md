# A delayed copy of a key left its writes out of a promoted feed

Found by an independent tester, a model, in unreleased code. A head put of `replicate` landed after `promote --allow-incomplete`. The ledger then had version 5, and the feed lacked some of versions 2 to 4.

The promotion read the key's version and removed the later records, but nothing kept the head at that version.

It now first replaces the head, or creates an empty one, with `is_final`. That fails a delayed put, and a replicator that still runs opens no such head.

Cost: one put and one more get for each incomplete key. An interrupted `promote --allow-incomplete` can no longer copy those keys when it is repeated.

Test: `IncompletePromotionScenarioTest`, with a mutant for each half of the fence.
