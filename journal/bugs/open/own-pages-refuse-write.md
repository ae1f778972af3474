# A request's own pages get its write refused (open)

**Found by** a tester of [another fix](../fixed/state/conditions-pin-leaves.md), a model. 0ae465f has it too.

**Symptom.** On an idle replica with a 128 MB heap, a transaction of 1.7 MB with 1,000 conditions on 30 KB values got 503 in 86 of 86 attempts. With 256 MB it was saved.

**Cause, by reading.** A large write must leave 30% of the work limit free, and the request's pinned pages already take more than the rest.

**Undone fix.** On a refusal, `PagePins.checkWriteAdmitted` released the request's own pages, which its run no longer needs, and asked again. The test passed.
On real processes with 128 MB, 1,000 conditions on `entry_version` with 1.7 MB were saved with and without it, and both builds [ran out of heap](../fixed/state/large-record-exceeds-small-heap.md) with 4 MB writes.
So the heap has no room for an admission beyond the budget, and an exit is worse than a refusal. A rejection is final, but the available memory changes with the held keys.

**Test.** `HeapAccountingTest.savesLargeWriteThatReadsNearTheLimit`, an expected failure.
