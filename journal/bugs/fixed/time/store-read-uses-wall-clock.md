# A replica's store reads used its uncorrected wall clock

**Found by** a tester, a model, as a lead; reproduced by a developer, a model.

**Symptom.** One replica's clock was three days ahead, and the other was paused while the store refused puts. `GET /v1/jobs` on the first showed 11 of 20 scheduled jobs as `overdue`.
Queries through `Replica.getStoreReader()` got the wrong time too. Two earlier attempts showed nothing, because a listing reads the store itself only if the owner does not answer.

**Cause.** The [fix for wrong clocks](wrong-holder-clock.md) covered `RequestRunner`, but `StoredKey` creates the only other `StateReader`.

**Fix.** A replica's reader gives queries the replica's `ExecutionClock`. The same run then showed 0 of 20. A reader without a replica keeps the wall clock, as `StateView.getTime` says.

**Cost.** One clock reading for each run of such a query.

**Test.** `StoreReadClockTest`.
