# A job that caught up sent no webhook

Found by the client tester, a model.

**Symptom.** With 1,400 missed runs of 250 KB, the first webhook left only when the key was full, and another write got
`limit_exceeded`.

**Cause.** Due work ran by time, and every missed run is earlier than the entries that it enqueues.

**Fix.** While both are due, a random half of the turns go to the outbox. Always preferring it would let many retries starve the
timers.

**Cost.** A catch-up that sends webhooks takes up to twice as many turns.

**Test.** `OutboxExecutionTest.startsAttemptWhileTimersCatchUp`
