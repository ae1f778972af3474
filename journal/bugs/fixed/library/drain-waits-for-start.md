# `drain` and `handOffKeys` waited for a concurrent start beyond their timeouts

Found by a developer, a model.

**Symptom.** With a store that does not answer, a drain of 100 ms took as long as the start timeout.

**Cause.** Both took the lock that `start` holds.

**Fix.** They cancel a start that is opening the store. A start that is joining may have keys, so it gets their timeout, and is then cancelled, which its peers treat as a crash. One future decides between the start's success and its cancellation. `close` gives such a start 20 s.

**Tests.** `LifecycleTimeoutTest.drainTimeoutCoversStartWhoseStoreDoesNotAnswer`, `drainCancelsStartThatCannotJoin`
