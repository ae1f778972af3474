# Erased content stayed in a bucket that was declared destroyed

Found by an independent tester, a model. A bucket came back empty and was declared destroyed. Content that was written 70 s later stayed in it after a crash, an erasure and `fsck --collect`.

The replica [never read the declaration](declaration-covers-later-writes.md), and collection skipped a declared bucket.

Besides that poll, a writer, a recoverer and `fsck` now collect in a declared bucket until it fails. That removes the segments of the up to 5 s before the poll.

Cost: the collection of a log waits 1 s for a declared bucket that is silent.

Test: `AcceptedLossScenarioTest.collectsSegmentsThatDeclaredBucketHasGotSince`.
