# A quarantine reordered jobs

Found by the tools tester, a model.

**Symptom.** After `job.fire` was released, invoices had totals of 0 and numbers out of order.

**Cause.** A quarantined timer was postponed like a failed one, each by its own backoff.

**Fix.** It keeps its position in the due queue and only records the cause. `TimerSelector` passes over it, so other commands'
timers and the outbox continue. Stopping the whole key would have stopped those too.

**Cost.** During a quarantine, each firing reads the waiting timers of its key. Beyond 1,000 due ones on a key, the further ones
are postponed as before.

**Test.** `TimerExecutionTest.firesQuarantinedTimersInOrderAfterReleaseAndOtherTimersMeanwhile`
