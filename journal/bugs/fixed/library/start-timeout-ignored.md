# The start timeout did not cover the store

Found by the library tester, a model. With a timeout of 3 s and a paused store, `start` took 23 s.

**Cause.** Opening the bucket has its own retries, and only the join had the timeout.

**Fix.** `AdapterOpener` opens the adapters on another thread. At the timeout it interrupts that thread, so that a failing request can still name its
cause.

**Cost.** One short-lived thread. An upgrade of the storage format must fit in the timeout too.

**Test.** `LifecycleTimeoutTest`.
