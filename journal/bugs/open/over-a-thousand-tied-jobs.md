# Over 1,000 jobs of one millisecond run out of order (open)

A tester's lead, reproduced by a developer; each, a model.

**Symptom.** One organization had an event job of 7 units at `.998`, and an invoice job and 1,100 event jobs at `.999`. The invoice had a total of 0, and the 7 units stayed unbilled. With 900 event jobs it had 7.

**Cause.** `TimerSelector` compares the [ranks](../fixed/ledger/job-order-within-millisecond.md) of at most 1,000 timers.

**Not fixed.** No change was tried. Without the bound, each run scans all tied timers on the protocol thread. A rank in the queue entry's name breaks holders of 0ae465f.

**Test.** `JobOrderTest.ordersMoreThanAThousandJobsOfOneMillisecond`, an expected failure.
