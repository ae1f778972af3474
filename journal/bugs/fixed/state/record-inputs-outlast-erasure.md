# The inputs in two kinds of records outlasted an erasure

**Found by** independent testers, models, on real processes of 0.3.0. A restore that an erasure had overtaken stored the erased values in the record of its rejection. A transfer stored the name of its sender's entry in the receiver's record.

**Fix.** A stale plan and the library's own commands record no input. Earlier records keep theirs until they expire.

**Test.** `ErasedRecordTest`.
