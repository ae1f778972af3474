# Admitted writes of a burst of new keys time out (open)

**Found by** `AdmissionScenarioTest`, when the [creation marker](../../decisions/ownership/creation-marker.md) was added. The test passed before.

**Symptom.** One simulated reference core gets 2,400 new keys a second for 4 s. It admits 2,793 writes, and 449 of them get `unknown` after their 10 s timeout.
Loaded keys keep a p99 of 212 ms, and no answer is wrong.

**Cause.** The queue of cold keys admits everything until its delay shows, which takes about 1.15 s. A new key now costs four store requests and not two,
so that core creates 235 keys a second, and the admitted burst no longer drains within the timeout.

**Not tried.** Counting the queue as congested by its predicted delay, the backlog over the rate of departures. That also refuses more of a cold start, which needs its own measurement.

**Expected failure.** `AdmissionScenarioTest.answersEveryAdmittedWriteOfABurstOfNewKeys`.
