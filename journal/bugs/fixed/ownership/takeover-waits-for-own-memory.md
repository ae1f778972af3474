# A takeover waited for memory that it held itself

Found by the simulator, with seed 32009567 at commit de0be7fa.

**Symptom.** One key stayed unavailable after all faults had ended.

**Cause.** A load above the whole work limit waits until all reservations are within that limit. The takeover had already counted its offer's records, which alone exceeded it.
That needs a budget of about the size of one offer, so it was not seen on real processes.

**Fix.** The small items of the waiter's own account do not count.

**Cost.** None.

**Test.** `MemoryBudgetTest.grantsOversizedLoadWhoseOwnSmallItemsExceedTheLimit`
