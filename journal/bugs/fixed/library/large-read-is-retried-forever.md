# A request that read over a fifth of the heap was told to retry

**Found by** the stress tester, a model, from a list of known bugs.

**How it showed.** A transaction with conditions on 14 values of 8 MB always got 503 from an idle replica.

**Cause.** The limit of pinned pages gave `overloaded`, although no retry could succeed. Timers had no such limit.

**Fix.** The run is rejected with `limit_exceeded`. A write's rejection is saved under its id, after that id has been looked up, so no other attempt is applied later. A timer fails, and is retried with backoff.

**Cost.** After the heap is raised, the write needs a new request id. A timer that loads more than the limit now fails.

**Test.** `HeapAccountingTest.rejectsARequestAndFailsATimerThatReadMoreThanTheHeapAllows`.
