# An erasure's `completed_at` had the holder's wrong wall clock

**Found by** the core tester, a model. With a clock two hours behind, an erasure completed two hours before it started.

**Cause.** `PageLifecycle` read the wall clock, while the start came from a command, whose time is corrected.

**Fix.** Both use the time of commands. Times that are already stored stay.

**Test.** `ErasureScenarioTest.datesCompletionCorrectlyWhileWallClockIsWrong`.
