# A pool that discards tasks left futures incomplete until `close`

Found by an audit of the documents, a model.

**Cause.** `DiscardPolicy` and `DiscardOldestPolicy` drop a task without an exception, so it looks like a queued one.

**Fix.** The builders and `submitAll` of the library and the Java client refuse a `ThreadPoolExecutor` with either policy, before any write.

**Open.** A wrapper hides the policy (`CallbackFailureTest.discardedListenerRuns`, an expected failure). Two general designs were considered, and not built. A timeout would run a task out of order when a serial executor is only slow. A `Cleaner` would find a dropped task only at a collection, which an idle JVM may never run.

**Test.** `CallbackFailureTest.refusesPoolThatDiscardsTasks`
