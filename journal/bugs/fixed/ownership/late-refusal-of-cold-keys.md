# Cold keys queued only to be refused for lack of memory

**Found by** a review of the test history, by a model: its test had been replaced.

**Symptom.** While the states' memory was full, a request for a cold key was refused only after 0.9 s.

**Cause.** Memory is checked just before the head put, behind the queue of takeovers. That queue's own limit acts only after its delay has lasted.

**Fix.** After such a refusal, `AdmissionController` refuses new calls for cold keys until fewer than 1,024 light ones wait.

**Cost.** Some of the refused calls would have found memory by their turn.

**Test.** `RegressionScenarioTest.refusesColdKeysWithoutQueueingWhileMemoryIsFull`, which failed before.
