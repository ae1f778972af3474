# `close` waited for a start whose store did not answer

**Found by** a developer, a model, from a lead. With a store that accepts connections and never answers, `close` took about 22 s.

**Cause.** It needs the lock that `start` holds through all retries of opening the store.

**Fix.** `close` first cancels that step, and `start` throws with `STOPPED`.

**Not changed.** `close` still waits for a start that is joining, for at most the start timeout. That replica may hold keys, which a drain hands off.

**Test.** `LifecycleTimeoutTest.closeEndsStartWhoseStoreDoesNotAnswer`.
