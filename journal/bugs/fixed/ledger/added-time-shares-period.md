# An added time of day shared its periods with a moved one

Found by a tester of the job edits, a model, on real processes.

**Symptom.** After `0 0`, `0 6` and `0 0,6`, a caller's invoice for the second run of a day got 409, and a restore recorded nine paid invoices for six runs.

**Cause.** The moved time kept the period 00:00, and the added one got no offset, so it had that period too.

**Fix.** The offset of an added time is interpolated between those of its remaining neighbors.

**Failed attempt.** It took the offset of the nearest one. After `0 9,10`, `0 1,20` and `0 1,2,20`, the runs at 02:00 and 20:00 still shared a period, and the search [blocked the protocol thread](job-edit-blocks-protocol-thread.md).

**Cost.** None.

**Test.** `JobInvoiceTest.givesAddedTimeOfDayItsOwnPeriodsBesideMovedOne` and `givesAddedTimeOfDayPeriodBetweenThoseOfItsNeighbors`
