# Admitted writes of a burst of new keys timed out

**Found by** `AdmissionScenarioTest`, when the [creation marker](../../../decisions/ownership/creation-marker.md) was added. The test passed before.

**Symptom.** One simulated reference core gets 2,400 new keys a second for 4 s. It admitted 2,793 writes, and 449 of them got `unknown` after their 10 s timeout.
Loaded keys kept a p99 of 212 ms, and no answer was wrong.

**Cause.** The queue of cold keys admitted everything until its delay showed, which takes about 1.15 s. A new key costs four store requests and not two,
so that core creates 235 keys a second, and the admitted burst no longer drained within the timeout. The marker only exposed the fault: any faster burst or slower core had it.

**Fix.** The queue also refuses a request that would wait for over half of its own timeout, at the backlog over the measured rate of departures.
The rate counts only after a window of 250 ms in which 256 requests waited throughout, since an idle queue's rate is that of its arrivals. A backlog below 1,024 is always admitted.

**Rejected, on paper.** Counting the queue as congested by its predicted delay. That applies the limit of about 2 s at once, and would refuse the writes of a cold start that can be saved in time.

**A second symptom.** `BusyMachineScenarioTest.drainsMoreKeysThanSuccessorQueues` waits for each batch of 5,000 new keys before it sends the next. The delay of one batch made the queue congested for the next,
and with markers its capacity no longer covered a batch. The queue of cold keys now forgets its delays when it is empty.

**Remaining limit.** Requests that arrive before the first such window has ended, 0.25 to 0.5 s, are all admitted. One batch of more new keys than the replica creates within the timeout still [times out in part](../../open/one-batch-of-new-keys-times-out.md).
The holder ends such a forward after nine tenths of its timeout, so the caller gets `unavailable` and not `unknown` (`leavesNoOutcomeUnknownInOneBatchOfTooManyNewKeys`).

**Tests.** `AdmissionScenarioTest.answersEveryAdmittedWriteOfABurstOfNewKeys`, with unchanged limits, and `QueueLimitTest`.
