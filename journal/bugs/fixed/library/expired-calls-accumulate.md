# Expired calls of one key got all new keys refused

- **Found by** the damage tester, a model.
- **Symptom.** While GETs of one head got 500, 51,200 expired calls of that key stayed pending.
- **Cause.** An expired call kept its capacity until its takeover, state load or page load ended, and these retried without limit.
- **Fix.** A takeover drops its expired calls at each tick, and a load after each failed attempt. A read of a head or page that nothing waits for is not retried.
- **Cost.** None measured. A call that has run and waits for a commit still keeps its capacity, which covers its result.
- **Test.** `FailingObjectScenarioTest.releasesExpiredCallsWhileLaterOnesWait`, `MemoryBoundTest.boundsRequestsThatWaitForATakeoverAndReleasesTimedOutOnes`.
