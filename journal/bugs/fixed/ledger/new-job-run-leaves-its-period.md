# After a restore, the invoice of its period omitted a new job's run

Found by an independent tester, a model, on real processes.

**Symptom.** A restore kept an invoice. A new `event` job then added 500 units at a time before that invoice's latest event, and the invoice of that time had 0.

**Cause.** A regression of [this fix](resent-event-is-billed-again.md). A run has no request id, so `ResentUsage` treated every run as a repetition.

**Fix.** A run stays in its slot unless the kept line has an undone quantity that is neither resent nor credited. The [recorded versions of the runs](resent-usage-without-version.md) have replaced that rule.

**Test.** `RestorationTest.runOfNewEventJobStaysInItsPeriodAfterRestore`.
