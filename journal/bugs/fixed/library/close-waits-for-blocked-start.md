# `close` waited for a start whose store did not answer

**Found by** a developer, a model, from a lead. With a store that accepts connections and never answers, `close` took about 22 s.

**Cause.** It needs the lock that `start` holds through all retries of opening the store.

**Fix.** `close` first cancels that step, and `start` throws with `STOPPED`.

**Test.** `LifecycleTimeoutTest.closeEndsStartWhoseStoreDoesNotAnswer`.

**A regression.** A tester of the fix, a model, found that up to 7 of 230 cancelled starts left their thread waiting forever for the peer port. That wait got the 30 s timeout of the others, for which a thread then outlasted each such `close`.
The interrupt of the start now shortens those waits to 1 s, and reaches the threads of further shards (`LifecycleTimeoutTest.closeEndsThreadsOfStart`, `FuturesTest`).

`drain` had [the same fault](drain-waits-for-start.md).
