# An imported job ran before its `next_run_at`

Found by the tools tester, a model.

**Symptom.** A migration set `next_run_at` to the old system's last run plus 1 ms. That run was billed again.

**Cause.** The search for the first run began one second before that time.

**Fix.** It begins one nanosecond before.

**Cost.** None.

**Test.** `JobEditTest.importsNoRunBeforeANextRunWithFractionalSeconds`
