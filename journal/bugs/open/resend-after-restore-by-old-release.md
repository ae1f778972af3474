# Usage that a restore by 0.3.0 has undone can be billed again (open)

Found by an independent tester, a model, on real processes.

**Symptom.** On 0.3.0, a restore keeps a paid invoice of two days, and undoes its event of 500 units on the first day. After the upgrade, that event is resent. An invoice for the first day alone has the 500 again, and `unbilled` is -500, which a later invoice credits. A repeated job run has the same effect.

**Cause.** That restore stored no `UndoneMoves`, so [`ResentUsage`](../fixed/ledger/resent-usage-without-version.md) adds the event to its slot, and not to the negative sum.

**Options, rejected on paper.** None was built.

| Option | Defect |
| --- | --- |
| Add a resent event to any negative sum whose span has its time | A late event that followed the kept invoice is then billed a period late, and job runs cannot be told from new ones. Such guesses caused [two](../fixed/ledger/new-job-run-leaves-its-period.md) [bugs](../fixed/ledger/event-of-two-kept-invoices.md) |
| Let `migrate` derive the moves from the change history | It must scan and write every restored organization, and fails once that history has expired |

**Workaround.** End no invoice's period before that of the kept one. An invoice that ends with it or later takes both the event and the negative sum.

**Test.** `OldRestoreTest.billsResentEventOfKeptInvoiceOnce`, an expected failure. It imitates that restore by deleting the moves.
