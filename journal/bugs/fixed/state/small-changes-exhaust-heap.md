# Small changes were counted by their encoded size

**Found by** the stress tester, a model.

**How it showed.** Transactions of 1,000 small operations caused an `OutOfMemoryError` while checkpoints were late.

**Cause.** `LogBacklog` counted 12 to 20 bytes for a change that takes 200. A deletion counted nothing before it was applied, and the limit of due writes could exceed a small heap.

**Fix.** The backlog, the admission of a write and the states' estimate include the heap of each change. A key is also due for a checkpoint by that heap. The limit is at most the memory budget's work limit, and large writes are refused while the states exceed theirs.

**Cost.** A key is checkpointed at about 7,000 changed entries, if that precedes 512 KB, and refuses writes at about 300,000.

**Test.** `HeapAccountingTest.refusesSmallEntriesBeforeTheirHeapExceedsTheBudget`.
