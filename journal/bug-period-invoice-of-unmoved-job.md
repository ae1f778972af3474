# An invoice `JOB-PERIOD_` replaced no run of an unmoved job

**Found by** the client tester, a model. The run created a second invoice, and both were charged.

**Cause.** That id named a period only once an edit had moved the job's runs.

**Fix.** It always does.

**Cost.** A caller that used such an id for an additional invoice now replaces the run, or gets 409.

**Test.** `JobInvoiceTest.replacesUnmovedRunWithInvoiceOfItsPeriod`.
