# An event that two restores had undone was billed again

Found by an independent tester, a model, on real processes.

**Symptom.** Two restores each kept a paid invoice with one event of 500 units. After its second resend, the repetition of a removed invoice had 1000 in place of 500.

**Cause.** A regression of [this fix](resent-event-is-billed-again.md). `ResentUsage` added the event to the negative sum of the first invoice, although the second had taken the first resend from that sum.

**Fix.** Each period has the version of the restore that stored it. A later invoice replaces an earlier one if the resend that it has billed follows that version. A [replay of the moves](resent-usage-without-version.md) has replaced that rule.

**Failed attempt.** Selecting the newest invoice whose negative sum covers the event failed seed 37 of `RestoreTwinTest`: a restore that keeps both invoices computes the first one's sum again.

**Test.** `RestorationTest.eventOfTwoKeptInvoicesOffsetsNegativeSumOfNewerOne`.
