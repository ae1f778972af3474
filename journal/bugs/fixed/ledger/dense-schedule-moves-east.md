# A schedule with over 48 runs a day lost runs when it moved east

Found by the billing tester, a model, for schedules with a step; the first fix left out the dense ones.

**Symptom.** `* 9-10 * * *` moves from UTC to Berlin at 09:00, and has 60 runs that day instead of 120.

**Cause.** Each postponed run was an earlier definition, of which a job holds 100. Dense schedules were exempt, or the edit would be refused.

**Fix.** One `DueRuns` holds all runs that an edit postpones, and does not count as a definition. The exemption is gone.

**Cost.** A new field. Such an edit runs the local times in between at once: 108 for `*/5 * * * 1-5` from Los Angeles to Berlin.

**Test.** `JobEditTest.keepsRunsOfEveryMinuteOfTwoHoursThatMoveEast` and `JobPeriodPropertyTest`
