# Merges of request ids had no reservation

**Found by** a tester, a model, as a lead without a case.

**How it showed.** No failure was seen. Three merges could hold about 60 MB that the memory budget did not count.

**Cause.** Only the number of merges was bounded.

**Fix.** A merge reserves its pages in the account `id_merges` before it starts. One merge can always run.

**Cost.** While memory is short, further merges wait for a later checkpoint.

**Test.** `HeapAccountingTest.reservesThePagesOfAMergeOfIds`.
