# `advanceClock` parks an entry whose handler succeeds

A lead of the client tester, reproduced by a developer; each, a model. A step past the maximum age parks an entry whose counted attempt has no answer. There are two ways to get one.

**The step precedes the call of the handler.** The attempt was then overdue, and its renewal refused. Only a test with a slow codec showed this. `advanceClock` now waits for those calls just before the step, for up to 5 s without progress. An attempt that is counted between that check and the step is not covered. A first version also waited after the step, and threw if a timer had stalled a replica's protocol thread.

**`kill` interrupts the attempt.** This is the tester's case: of 21 seeds of its random model, three failed before that fix and four after it, and none with `stop` in place of `kill`. A real outage of that length parks the entry too. `advanceClock` now stops at the due time of each outbox attempt, so tests see the retries of that time. Timers add no stops, since a job of every minute would need 43,200 for a month.
A step is at least a second and a sixteenth of the time advanced, which keeps 30 days under 200 steps whatever the retry policy.

The timer queue noticed a step only within 500 ms, so with a simulated clock it now polls every 10 ms. That exposed a race: a timer could stall the protocol thread before the last flush of ids, which then threw. A stalled replica now counts as having no work.

**Tests.** `ScheduledWorkTest`: `advanceClockFirstCallsHandlersOfDueAttempts`, and `advanceClockRepeatsAttemptOfKilledReplicaBeforeParking`.
