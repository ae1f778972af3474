# `resume --except` and `quarantine add` accepted names without an effect

**Found by** the tools tester, a model.

**Symptom.** `--except` of an organization that was not paused, and `quarantine add` of a misspelled operation, printed only success. The work that the operator meant to stop kept running.

**Cause.** The first checked only that the organization exists, and the second checked nothing.

**Fix.** Both print a warning. They still exit with 0: the bucket does not record an application's operations, so a refusal would break the documented use with the library, and that `--except` changes nothing.

**Cost.** An application's own operation gets the warning too.

**Tests.** `ResumeCommandTest.warnsOfExceptionThatIsNotPaused` and `QuarantineCommandTest`.
