# One edit of a daily job's zone and time of day dropped a date

Found by a tester of job periods, a model, on real processes.

**Symptom.** From `0 18 * * *` in Los Angeles to `0 0 * * *` in UTC, four local dates had three invoices. The same change in two edits gave four.

**Cause.** The next date's new time was not after the last run, and `JobEdit` postponed such a run only for an equivalent `cron`.

**Fix.** If the dates stay the same and the job has run, an edit of its one time of day continues on the date of the old next run, and postpones it if necessary.

**Cost.** 0ae465f refuses a job with postponed runs, which now includes these.

**Test.** `JobInvoiceTest.billsEachDateWhenOneEditChangesZoneAndTimeOfDay` and `JobPeriodPropertyTest`
