# An undone event can be credited twice, until a later invoice (open)

Found by a developer, a model, with a tester's random checker on real processes: 2 of 1,250 organizations. Both also fail before the [replay of the moves](../fixed/ledger/resent-usage-without-version.md).

**Symptom.** A restore keeps the invoice of an undone event of 500 units, and the next invoice credits it. A second restore keeps both. An invoice for the first period then has -500 again, and the next one for the second period has 500.
In the other organization, the invoice with the credit and the one that had billed the resent event were both voided, and a new invoice took only the credit.

**Cause.** `RestoredUsage` stores each kept line's difference at that line's time, and lets no later line take it. So the negative sum of the first invoice and the positive one of the second end in different periods. Voided lines are such sums too.

**Option, not built.** Let a kept line take the differences of the earlier kept lines that it had credited. The restore does not know which those were, and `EventReplay` relies on the present order.

**Workaround.** End no invoice's period before that of an earlier invoice.

**Test.** `RepeatedCreditTest.creditsUndoneEventOnce`, an expected failure. The case with voids has none.
