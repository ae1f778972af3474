# A request's own pages get its write refused (open)

**Found by** a tester of [another fix](conditions-pin-leaves.md), a model. 0ae465f has it too.

**Symptom.** On an idle replica with a 128 MB heap, a transaction of 1.7 MB with 1,000 conditions on 30 KB values got 503 in 86 of 86 attempts. With 256 MB it was saved.

**Cause, by reading.** A large write must leave 30% of the work limit free, and the request's pinned pages already take more than the rest.

**No attempt.** Admitting one such write beyond the budget would add up to 36 MB to a heap that is nearly full, and an exit is worse than a refusal. A rejection is final, but the available memory changes with the held keys.

**Test.** `HeapAccountingTest.savesLargeWriteThatReadsNearTheLimit`, an expected failure.
