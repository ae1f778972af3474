# Ids never expired on a store without a `Date` header

Known from the design of the expiry, and listed by a model that reviewed the journal.

**Symptom.** All runs stayed recent, so storage and the filters that each write searches grew without a bound.

**Cause.** An unknown time of the store counted as 0, and ids expire by the earliest clock.

**Fix.** The replica's wall clock replaces the missing one. That is safe now that the cluster's clock follows no jump (`journal/bugs/fixed/time/clock-jump-expires-ids.md`).

**Cost.** None.

**Test.** `ClusterClockTest.expiresIdIfStoreHasNoClock`.
