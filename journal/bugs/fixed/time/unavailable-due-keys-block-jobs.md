# Due keys that nobody could take over blocked a waiting log's other jobs

**Found by** a developer, a model, from a lead on [the scans of waiting logs](../ledger/waiting-logs-run-no-jobs.md).

**Symptom.** In the simulator, the 400 earliest due keys had deleted heads. Only 42 of 60 later timers had fired a minute after the survivor's start.

**Cause.** A log that waits for memory has a share of unacknowledged offers. Once such keys filled it, no scan selected another key.

**Fix.** If other keys are due, and neither an offer nor its repeat got any key acknowledged, the next scan drops the offers and selects the next keys. At the end of the due keys it starts over.

On real processes, one replica with 64 MB was restarted after five were killed, and 3,000 due keys had no head. The 200 later jobs had run after 47 s without the fix, and after 19 s with it, in one run each.
In both, the 3,000 others ran once their heads were restored.

**Cost.** While over half of the share stays unavailable, the log's indexes are read about every 5 s instead of every 60 s. Each share of such keys still delays later jobs by 9 s.

**Test.** `SurvivorMemoryTest.firesTimersOfWaitingLogsAfterManyDueKeysThatCannotBeTakenOver`.
