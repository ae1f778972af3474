# The clock vote took a correction for a wrong step, and ran jobs early

**Found by** a reviewer in the simulator and a tester on real processes, both models.

**Symptom.** The store and all hosts are ahead, and only the store, or only the hosts, are corrected. Jobs then ran early: 12 of 12 by 30 minutes after the correction of three hosts, with a `created_at` 1 hour off. Before the [clock vote](../../../decisions/time/clocks.md#the-vote) they waited.

**Cause.** `ClockVote` treated the clock that had stepped as the wrong one. A correction has the same readings.

**Fix.** The vote never selects a time after a disputed clock of the host or the store, and a host that has stepped is not outvoted. Counting the corrected peers was rejected on paper: it helps neither a sole replica nor a corrected store.

**Cost.** After a step of a host, or a step back of the store, [the interval applies again](../../open/clock-step-delays-jobs.md).

**Tests.** `ClockVoteScenarioTest.firesNoTimerEarlyOnceStoreClockReturnsFromJointJump` and `firesNoTimerEarlyOnceHostClocksReturnFromJointJump`.
