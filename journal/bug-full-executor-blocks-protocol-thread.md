# A full executor ran callbacks on the protocol thread

Found by the library tester, a model. With a bounded queue, slow callbacks stalled the replica.

**Cause.** `Callbacks.execute` ran a refused task on its caller, as `CallerRunsPolicy` does too.

**Fix.** Such a task goes to a shared pool. A direct executor such as `Runnable::run` still runs inline, since its user asked for that.

**Failed attempt.** A test of the executor's type missed every wrapper of a pool. A task that runs inline now looks for the pool on its stack, which costs a direct executor a walk of a few frames.

**Cost.** The executor's bound no longer limits the concurrent callbacks.

**Test.** `CallbackFailureTest`.
