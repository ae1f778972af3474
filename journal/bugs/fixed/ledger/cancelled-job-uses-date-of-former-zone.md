# A cancelled job with a new time of day used the date of its former zone

Found by a tester of the job edits, a model, on real processes.

**Symptom.** After its run, `0 19 L * *` in New York becomes `0 0 1 * *` UTC, is cancelled, and is put as `0 6 1 * *`. That month was charged twice. A daily job lost a run.

**Cause.** Each cancelled job followed the rule for any other edit, which skips the local date of the last run. That was a date of the former zone.

**Fix.** A cancellation without due runs does not change which rule applies. With due runs the old rule stays, since a restore relies on it to run the new time on a cancelled run's date.

**Cost.** Such a job now also shares [the limit of two consecutive edits](edit-cycle-changes-run-count.md), which the stale date sometimes offset.

**Test.** `JobPeriodPropertyTest.ignoresCancellationThatCoversNoRun`
