# Timed-out waits for memory stayed queued

- **Found by** the limits tester, a model.
- **Symptom.** After 20 minutes of refused bodies came a `StackOverflowError`, and 60 MB stayed reserved.
- **Cause.** Expired waiters stayed ahead of new ones. Each was later granted, and its release granted the next on the same stack.
- **Fix.** `reserveAsync` returns a cancellation, which `BodyWorkers` runs at its timeout. It has at most one waiter for each thread.
- **Cost.** None.
- **Test.** `BodyWorkersTest.parsesSmallerBodyAfterWaitForMemoryHasTimedOut`.

The case that first showed it, 30 clients that each retry a 10 MB transaction, now ends with no `StackOverflowError` and no reserved bytes.
