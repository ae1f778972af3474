# An edit that kept a run's instant changed its webhook id

Found by a tester of job periods, a model, on real processes. It was a regression: 0ae465f derives the id from the instant.

**Symptom.** Export, change `0 0 1 * *` in UTC to `0 19 L * *` in New York, let the job run, restore, and repeat the edit. One invoice had two webhook ids.
So had `0 23 * * *` in UTC and `0 0 * * *` in Berlin.

**Cause.** `JobPeriods` paired the old and new times within one local date, while `JobEdit` continued with the run on another date.

**Fix.** `CronSchedule.findZoneShift` recognizes an edit that writes the same instants in another zone. Both classes use that shift, so the run with which the edit
continues has the period of the run that it replaces. It tries the offsets of a whole year, since a restore can repeat the edit after a transition.
An edit that continues with a corresponding run no longer skips the date of the last run, which may be a date of the other zone.

**Options compared by argument.**

| Option | Verdict |
| --- | --- |
| Give the first run of every edit the period of the old next run | The mapping would depend on the time of the edit, which a restore changes |
| Pair daily runs by local date only | An edit that keeps every instant would charge an additional run at once |

**Cost.** From `0 0 * * *` in Berlin to `0 23 * * *` in UTC, the next run is now kept; it used to be skipped.

**Test.** `JobPeriodPropertyTest` with edits across midnight and month ends, and `JobRestoreTest`
