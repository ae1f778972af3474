# A clock jump at the first upgraded start drops live request ids

**Open. No fix has been tried:** the time that was left did not suffice to change the cluster's clock safely. Found by the erasure tester, a model.

**Symptom.** 0ae465f saved a transaction that adds 1. The first replica of this release ran for 10 s while its clock and the store's were 48 hours ahead.
After their correction, a retry under a minute after the first answer made the counter 2. On a store without `Date`, the replica's clock sufficed.
The counter stayed 1 with only one of two clocks ahead, or if the object `clock` already existed. All 2,000 events stayed duplicates.

**Cause.** `ClusterClock.pollObject` creates the object from the jumped clocks, and its time counts at once. A checkpoint then drops a run without events.
Since [the removal of expired results](bug-expired-results-kept.md), `IdCompactor.removeExpiredResults` also rewrites a run with events without its ids that have no timestamp, in that same first start.
Before that change, the events kept such a run, so it widened this bug.

**The tester's idea, not tried.** Let a clock object that is created in an existing cluster drop nothing for its first 24 hours.

**Until then.** The changelog has an upgrade step: check both clocks first. It and the docs had claimed that no jump expires an id early.

**Test.** `ClusterClockTest.keepsIdIfClockObjectIsCreatedDuringStep` is expected to fail. It covers a key without events.
