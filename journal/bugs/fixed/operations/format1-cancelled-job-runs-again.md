# A job that format 1 had cancelled ran twice on one date

**Found by** the tools tester, a model. 0ae465f has it too.

**Symptom.** On c3e1efa, a monthly job ran and was cancelled. After the upgrade, a `PUT` with a later time of that day charged the month again.

**Cause.** Format 1 stores no date of the last run. An edit derived it only if the job had not been updated since, and a cancellation or a new action is an update too.

**Fix.** It is also derived if the last run is a run of the stored schedule.

**Limit.** If format 1 replaced the schedule, the bucket has neither the zone of that run nor the number of its times of day.

**Cost.** A tester of the fix, a model, had format 1 rewrite the schedule with the same instants in another zone, across midnight. The date then comes from the wrong zone, and an edit of the days skips one run.
That bucket equals the one after an edit of the action, which is more common, so the fix stays (`runsOnDateAfterLastRunOfFormerZone`, an expected failure).

**Test.** `Format1JobEditTest`.
