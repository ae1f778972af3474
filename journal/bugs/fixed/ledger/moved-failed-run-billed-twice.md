# A moved one-time job ran twice

Found by the billing tester, a model.

**Symptom.** A due one-time job was edited in a pause, failed, and got a new `run_at`. It ran at both times.

**Cause.** The first edit had made its run one of the earlier runs, and the rule for moving a failed run saw only the current
definition's.

**Fix.** `JobEdit` also removes that earlier run.

**Cost.** None.

**Test.** `JobEditTest.movesFailedOneTimeRunThatWasEditedWhileDue`
