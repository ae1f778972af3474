# Results of writes after `close` left a serial executor

**Found by** a tester of the [dispatcher](blocking-executor-deadlocks.md), a model. After `close`, 200 calls of `submitAll` and the executor's `shutdown`, all 200 listeners ran on the shared pool, and two overlapped.

**Cause.** `close` waits for earlier results, but nothing waited for the dispatcher to pass on later refusals. They reached the executor after its shutdown.

**Fix.** After `close`, a submission waits until its executor has the task. The tester's script then had no undelivered result and no overlap in its four variants.

**Rejected.** Calling the executor from the submitting thread, as 0ae465f did, would bring back the deadlock of a blocking pool whose own threads submit.

**Cost.** If an executor blocks, one such submission waits for 1 s. Later ones do not wait, so their results can still run on the shared pool.

**Tests.** `executorHasResultOfWriteAfterCloseWhenSubmissionReturns` and `writesAfterCloseReturnWhileTheirExecutorBlocks` in `CallbackFailureTest`.
