# A late batch got no root commit after the stream saved an earlier one

**Found by** a model, as a lead from the source. A developer, a model, reproduced it on real processes.

**Symptom.** The segments of two writes and the first fallback root were held. The first segment was released, then the root. The second write took 2.05 to 2.08 s,
against 0.31 s if its predecessor's segment stayed held.

**Cause.** Any progress returned the sender from `LATE` to `ATTACHED`. The second batch's timer had already expired, so no root was due until the idle log detached.

**Fix.** A root is due while any batch whose timer has expired is unsaved. The write takes 0.31 to 0.32 s.

**Cost.** One more root put in that case.

**Test.** `StreamScenarioTest.commitsRootForLateBatchAfterStreamSavesOnlyEarlierOne`.
