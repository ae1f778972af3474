# A callback pool whose rejection policy blocks deadlocked

Found by a tester of earlier fixes, a model.

**Symptom.** With the policy `pool.getQueue().put(task)`, a burst of writes left all 8 threads of the pool in `put`, and in one run the protocol thread too.

**Cause.** The task of a batch submitted a task for each future to its own pool, and the protocol thread called the executor itself. So did the Java client.

**Fix.** Each replica and client has one dispatcher thread, which makes all calls to the application's executors. The default pools and Netty's event loops are still called directly.
This also keeps tasks off the protocol thread if a wrapper runs a refused task, or a policy runs the oldest queued one.

**Rejected.** Moving every task that runs on the dispatcher to a pool would need no [search of the stack](full-executor-blocks-protocol-thread.md),
but listeners with `Runnable::run` would overlap. Moving none would deadlock `CallerRunsPolicy` with a callback that waits for another result. So the search stays, on the dispatcher only.

**Cost.** One thread, and one more thread hop for each task of an application's executor, so two for a future. Queries of an in-memory replica with a fixed pool, in three alternating runs on four busy cores:

| In flight | Before, per second | After |
|---|---|---|
| 1,000 | 276,000, 438,000, 650,000 | 412,000, 487,000, 564,000 |
| 1 | 19,500, 15,800, 11,900 | 12,300, 18,200, 14,400 |

The noise exceeds any difference. A direct executor now runs its callbacks on the dispatcher. One that blocks there delays the callbacks of all of the application's executors, and the watchdog does not report it.
`close` in such a callback no longer throws. `GracefulStopTest` blocked a protocol thread with such a listener, and now uses a store query.

**Test.** `CallbackFailureTest.blockingPoolCompletesEveryFuture` and `wrapperThatRunsRefusedTaskKeepsListenerOffProtocolThread`, `ClientCloseTest.leavesNoFutureToTheCloseIfTheCallbackPoolBlocks`
