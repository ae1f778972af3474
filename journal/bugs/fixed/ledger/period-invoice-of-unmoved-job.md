# An invoice `JOB-PERIOD_` replaced no run of an unmoved job

**Found by** the client tester, a model. The run created a second invoice, and both were charged.

**Cause.** That id named a period only once an edit had moved the job's runs.

**Fix.** It also names the period of any unmoved run. At first it named any time, so a tester of the fix, a model, got 409 for a time without a run.
Then it named only pending runs, and the next tester charged a past one again (`refusesPeriodIdOfPastUnmovedRun`).

**Cost.** A caller that used such an id for an additional invoice now replaces the run, or gets 409.

**Test.** `JobInvoiceTest.replacesUnmovedRunWithInvoiceOfItsPeriod`.
