# One wrong clock rejected a valid message for good

**Found by** an independent tester, a model, on real processes of 0.3.0.

**Cause.** A message's rejection is the result of a successful write, so it missed the trial run that a request's rejection gets at the other clock's time.

**Fix.** It gets that run too. If that succeeds, the attempt fails and is repeated.

**Test.** `MessageBacklogScenarioTest.deliversMessageThatOnlyWrongClockRejects`.
