# `advanceClock` did not do what its Javadoc said

Shown by the library tester, a model.

**Symptom.** `InMemoryCluster.advanceClock` returned before the due timers had fired. After 40 days, an id without a timestamp was still a duplicate.

**Cause.** It only changed an offset. The timer queue notices that within 500 ms. An id's 24 hours count from its flush, which came after the step.

**Fix.** It gives each held key a live holder, checkpoints with a flush of the ids before and after the step, and polls the store until no key is due. Work that makes no progress for 5 s ends the wait.

**Cost.** Each call checkpoints every key of the test cluster twice.

**Tests.** `ScheduledWorkTest`: `advanceClockReturnsAfterDueTimersHaveFired`, `advanceClockExpiresIdAfterItsWindow`.
