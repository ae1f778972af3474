# A full executor ran callbacks on the protocol thread

Found by the library tester, a model. With a bounded queue, slow callbacks stalled the replica.

**Cause.** `Callbacks.execute` ran a refused task on its caller, as `CallerRunsPolicy` does too.

**Fix.** Such a task goes to a shared pool. A direct executor such as `Runnable::run` still runs inline, since its user asked for that.

**Failed attempts.** A test of the executor's type missed every wrapper of a pool. A search of the stack for the JDK's pool missed Tomcat's, as the client tester, a model, showed.
A search of only the visible frames missed a policy that is a lambda, as another tester showed.
A task that runs inline now looks for a rejection policy on its stack, which costs a direct executor a walk of a few frames.

**Open.** A wrapper that catches the refusal and runs the task makes the same calls as a direct executor. A pool that discards a task makes the same as one that queues it;
running it elsewhere after a timeout would break the order of a serial executor. The latter has an expected failure. [The dispatcher](blocking-executor-deadlocks.md) has since fixed the former.

**Cost.** The executor's bound no longer limits the concurrent callbacks.

**Test.** `CallbackFailureTest`.
