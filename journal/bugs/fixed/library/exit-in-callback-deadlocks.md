# `System.exit` in a callback deadlocked with a closing shutdown hook

Found by the damage tester, a model. The process never exited, even after SIGTERM.

**Cause.** `close` waited for the callback, whose `exit` waited for the hook.

**Fix.** `ResultCallbacks.close` reads the stacks of the running callbacks every 100 ms, and does not wait for those in `Runtime.exit`. A timeout
would have broken the promise that `close` waits for slow callbacks.

**Cost.** Two map updates for each callback task, in place of a thread local.

**Test.** `LifecycleTimeoutTest`.
