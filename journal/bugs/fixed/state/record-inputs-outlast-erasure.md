# The inputs in two kinds of records outlasted an erasure

**Found by** independent testers, models, on real processes of 0.3.0. A restore that an erasure had overtaken stored the erased values in the record of its rejection. A transfer stored the name of its sender's entry in the receiver's record.

**Fix.** A stale plan and the library's own commands record no input. Earlier records keep theirs until they expire, as a tester has seen after an upgrade.
Nothing names a sender's receivers, so an erasure would have to rewrite all 16 partitions. Dropping the inputs in merges would miss the runs of ended windows. Neither was built.

**Test.** `ErasedRecordTest`. `Format3ErasureTest` has the expected failure for the earlier records.
