# A full executor ran callbacks on the protocol thread

Found by the library tester, a model. With a bounded queue, slow callbacks stalled the replica.

**Cause.** `Callbacks.execute` ran a refused task on its caller, as `CallerRunsPolicy` does too.

**Fix.** Such a task goes to a shared pool. A direct executor such as `Runnable::run` still runs inline, since its user asked for that.

**Open.** A wrapper of a pool with `CallerRunsPolicy` still runs tasks inline: its type does not distinguish it from a direct executor.

**Cost.** The executor's bound no longer limits the concurrent callbacks.

**Test.** `CallbackFailureTest`.
