# Timers that waited after a rollback were not reported

Found by the library tester, a model.

**Symptom.** Fifty timers of a missing command version waited with no log line and no gauge.

**Cause.** Only the timer's `lastError` had the cause.

**Fix.** `UnsupportedWork` reports such timers and outbox entries as a problem.

**Cost.** None.

**Test.** `TimerExecutionTest.reportsProblemWhileTimerWaitsForItsCommand`
