# A resumed holder ran a quarantined timer

**Found by** the simulator: seed 81001619 at commit 51875b15, "a command blocked 3 holders".

**Symptom.** A holder stalled for 8 s and was sealed. A timer of one of its keys blocked the next two holders and was quarantined.
The first holder then resumed, fired the same timer and blocked too. Its log was sealed, so it could save nothing.

**Cause.** `QuarantineTable` is a polled copy. After a pause, overdue timers run before the next poll returns, and before the replica learns of its seal.

**Fix.** A turn of `TimerQueue` that is a second late is delayed by another second, in which the replica learns of its seal. Waiting for a poll
was rejected: timers would then depend on one more object.

**Cost.** Timers fire a second later after a stall. A resumed holder that reaches neither its peers nor the store in that second still runs the timer, and saves nothing.

**Open.** A request that waited in a socket during the pause still runs, as a tester of the fix, a model, showed.

**Test.** `QuarantineScenarioTest.sealedHolderFiresNoQuarantinedTimerAfterPause`.
