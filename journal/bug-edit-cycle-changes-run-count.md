# A cycle of edits adds or drops a run (open)

Found by a tester of the job edits, a model, on real processes.

**Symptom.** `0 0 * * *` UTC, then `0 19` New York, `0 0` New York and `0 0` UTC again gave four invoices for three days. The reverse order gave two. 0ae465f gives three.

**Cause.** Each edit is right by its own rule. One that [keeps the instants](bug-same-instant-edit-changes-period.md) changes the local date, and the other two keep it, so the cycle moves the job by a day.

**Why it stays.** One of the three edits must break its rule for the cycle to add up. At 0ae465f that is the first, which then skips a run by itself. A single edit is the more common case.

**Test.** `JobInvoiceTest.keepsRunsAcrossEditsThatEndAtOriginalDefinition`, an expected failure
