# A resumed holder runs a quarantined command (open)

**Found by** the simulator: seed 81001619 at commit 51875b15, "a command blocked 3 holders".

**Symptom.** A holder stalled for 8 s and was sealed. A timer of one of its keys blocked the next two holders and was quarantined.
The first holder then resumed, fired the same timer and blocked too. Its log was sealed, so it could save nothing.

**Cause.** `QuarantineTable` is a polled copy. After a pause, overdue timers run before the next poll returns, and before the replica learns of its seal.

**Not tried.** Detecting each stall, and deferring all timers and queued requests until a later poll returns. That adds a store read to the recovery from every pause.

**Test.** `QuarantineScenarioTest.sealedHolderFiresNoQuarantinedTimerAfterPause`, an expected failure. It fails in the same way at commit 0ae465f.
