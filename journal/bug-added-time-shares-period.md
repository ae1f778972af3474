# An added time of day shared its periods with a moved one

Found by a tester of the job edits, a model, on real processes.

**Symptom.** After `0 0`, `0 6` and `0 0,6`, a caller's invoice for the second run of a day got 409, and a restore recorded nine paid invoices for six runs.

**Cause.** The moved time kept the period 00:00, and the added one got no offset, so it had that period too.

**Fix.** An added time takes the offset of the nearest remaining one, which also keeps the periods in the order of the runs.

**Cost.** None.

**Test.** `JobInvoiceTest.givesAddedTimeOfDayItsOwnPeriodsBesideMovedOne`
