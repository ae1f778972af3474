# Some reads ignored `timeout_ms`

Found by the client tester, a model.

**Symptom.** With a paused store and `timeout_ms=300`, fleet listings took 30 s, and `owner` and `explain` 10 s.

**Cause.** Their library calls take no timeout.

**Fix.** `Exchange.limitRead` answers 503 at the given timeout. The read keeps its reservation until it ends.

**Cost.** None.

**Test.** `AnswerPositionTest.endsReadAtItsTimeout`
