# A replica that lost the store and then its peers did not refuse requests

Found by the ownership tester, a model.

**Symptom.** Requests waited for their timeout instead of getting `cut_off`.

**Cause.** A fenced replica counted as cut off only after it had read that the others run, which needs the store.

**Fix.** In every phase, a silent shard and a majority of silent peers mean cut off. A replica without a log pings its peers while
a shard is silent.

**Cost.** Those pings.

**Test.** `EngineFaultTest.refusesRequestsAfterLosingStoreAndThenPeers`
