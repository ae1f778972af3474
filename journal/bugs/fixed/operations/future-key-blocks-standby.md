# The copy of a key with a future time blocked a standby

Found by an audit of the journal, a model.

**Symptom.** In the simulator, one key whose last write was 20 minutes ahead kept the standby from its first complete copy, and from applying any other key's records.

**Cause.** A copy waits until the cut has reached its time (rule 54), and no other work on keys runs meanwhile.

**Fix.** If that time is over 30 s ahead of both the cut and the replicator's clock, the key is stored as missing, like a damaged one. Its copy is repeated at each apply interval, and a promotion without the primary names it.
A bound on the wait alone was rejected: while the cut lags, a key with steady writes would be deferred at every attempt.

**Test.** `FutureKeyCopyScenarioTest`
