# A cancelled job skipped a run when it got the same instants in another zone

Noted as a limit of an earlier fix. The jobs developer, a model, reproduced it on real processes.

**Symptom.** `0 0 * * *` in UTC is cancelled, and put as `0 19 * * *` in New York. Three days had two runs.

**Cause.** A cancelled job followed the rule for any other edit, which skips the date of the last run. That was a date of the old zone.

**Fix.** The rule for the same instants applies to a cancelled job too. Runs that were due at the cancellation stay cancelled, as before.

**Cost.** None.

**Test.** `JobPeriodPropertyTest.resumesCancelledJobWithNextInstantInAnotherZone`
