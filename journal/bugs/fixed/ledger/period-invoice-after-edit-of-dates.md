# A period id charged a past run again after an edit of the dates

**Found by** the tools tester, a model. A job had invoiced the 1st of three months, and was edited to the 15th. Invoices with the ids `JOB-PERIOD_` of the first two were then accepted and charged.

**Cause.** [That id](period-invoice-of-unmoved-job.md) named only runs of the current schedule, and the last run. A job does not store the schedules of its past runs.

**Fix.** Every time up to the last run counts as a period.

**Cost.** A caller gets 409 for the second of `JOB-TIME` and `JOB-TIME_` with such a time, even if no run had it.

**Test.** `JobInvoiceTest.refusesPeriodIdOfPastRunAfterEditOfDates`.
