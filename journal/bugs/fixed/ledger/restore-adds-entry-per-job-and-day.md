# A restore added an entry for each event job and day, and could not be undone

Found by an independent tester, a model, on real processes.

**Symptom.** A restore across 30 days of 1,700 daily `event` jobs and a paid invoice was applied. Its undoing got `limit_exceeded: the restore has 54434 entries and timers`.

**Cause.** A regression of [this fix](resent-usage-without-version.md). `UndoneTimerWrites` named an entry by the timer's hash code and the day, and the restore's limit does not count those entries.

**Fix.** An entry has 8 days of a 64th of the timers, so those 30 days add at most 320 entries. With one day for each entry, a daily job's id would be repeated for each run. With no time in the name, every future run would decode an entry.

**Cost.** A run in those days decodes the series of the other timers in its entry.

**Limit.** The added entries still count for the undoing, so that of a restore within a few hundred entries of the limit can be refused.

**Test.** `ResendCostTest.timersAndDaysShareTheEntriesThatRestoreAdds`; without the fix, the plan has 2,015 entries.
