# Timers reserved more than the heap

**Found by** a tester, a model, as a lead without a case.

**How it showed.** Timers on large keys reserved 668 MB of a 512 MB heap.

**Cause.** A firing whose pages had loaded waited for its turn, and enlarged its reservation without any limit.

**Fix.** If the pages do not fit the timers' account, the firing continues at once, while the load's reservation still covers them.

**Cost.** Such a firing runs outside the timers' share of the thread.

**Test.** `HeapAccountingTest.keepsThePagesOfTimersWithinTheBudget`.
