# A resumed holder ran a quarantined timer

**Found by** the simulator: seed 81001619 at commit 51875b15, "a command blocked 3 holders".

**Symptom.** A holder stalled for 8 s and was sealed. A timer of one of its keys blocked the next two holders and was quarantined.
The first holder then resumed, fired the same timer and blocked too. Its log was sealed, so it could save nothing.

**Cause.** `QuarantineTable` is a polled copy. After a pause, overdue timers run before the next poll returns, and before the replica learns of its seal.

**Fix.** After the protocol thread has stalled for a second, `StallGate` defers timers and the requests of held keys until a store request shows the log open. Then no other
holder has had those keys. Waiting for a poll was rejected: runs would then depend on one more object.

**Failed attempt.** A late turn of `TimerQueue` was delayed by one second. A request that had waited in a socket still ran, as a tester of the fix, a model, showed.
So did the timer, if the holder reached neither its peers nor the store in that second.

**Cost.** One store round trip before the first runs after such a stall.

**Test.** `QuarantineScenarioTest.sealedHolderFiresNoQuarantinedTimerAfterPause`, `sealedHolderRunsNoQuarantinedRequestAfterPause`
and `sealedHolderWithoutStoreAndPeersFiresNoTimerAfterPause`.
