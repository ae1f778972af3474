# A run's own invoice replaced a later run

**Found by** the client tester, a model. A job's `run_at` was moved from February to March, and the job was then made monthly. March was never invoiced.
It was a regression of the fix for moved one-time runs.

**Cause.** The move stayed in the job although February got a run again, and the March run took that run's invoice for a caller's.

**Fix.** A completed run removes each move of a later run whose former time it has reached. Removing the moves in the edit instead would charge an advance invoice again if the edit is undone.

A tester of the fix, a model, showed that the move of a cancelled run also lasted, and replaced a later fee. A completed run now removes the moves whose run is no longer scheduled (`forgetsMoveOfCancelledRunAtNextRun`).

**Test.** `JobInvoiceTest.invoicesRunsAtBothTimesOfEarlierMove`.
