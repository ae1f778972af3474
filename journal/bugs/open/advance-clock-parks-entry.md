# `advanceClock` parks an entry whose handler succeeds (partly open)

A lead of the client tester, reproduced by a developer; each, a model. A step past the maximum age parks an entry whose counted attempt has no answer. There are two ways to get one.

**The step precedes the call of the handler (fixed).** The attempt was then overdue, and its renewal refused. Only a test with a slow codec showed this. `advanceClock` now waits for those calls just before the step, for up to 5 s without progress. An attempt that is counted between that check and the step is not covered. A first version also waited after the step, and threw if a timer had stalled a replica's protocol thread.

**`kill` interrupts the attempt (open).** This is the tester's case: of 21 seeds of its random model, three failed before that fix and four after it, and none with `stop` in place of `kill`. A real outage of that length parks the entry too. Stepping through each due time would repeat the attempt, but changes the times and attempt counts in users' tests, so it was not tried.

**Tests.** `ScheduledWorkTest`: `advanceClockFirstCallsHandlersOfDueAttempts`, and the expected failure `advanceClockRepeatsAttemptOfKilledReplicaBeforeParking`.
