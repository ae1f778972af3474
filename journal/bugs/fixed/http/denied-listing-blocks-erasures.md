# One replica's denied LISTs kept all erasures pending

Found by the core tester, a model.

**Symptom.** With 403 for the LISTs of one of three replicas, an erasure on another was still `pending` after 140 s.

**Cause.** Every open log lists its runs before it confirms a purge.

**Failed attempt.** A health trial of LISTs withdrew the replica, and erasures completed in the simulator, also those of its own keys. But a join lists the members.
When the denial reached the other replicas 20 s later, the first could not rejoin, although it would have served every write. A policy change could so remove all replicas but one.

**Fix.** Run ids are consecutive. After a permanent error, `RecordPurger` deletes every obsolete id by name, a superset of what the listing selects. It tries the listing again after each 1,000.
Other errors are only retried, since these deletions would add to a throttled store's load.

**Cost.** During the denial, one DELETE and 1 s of each purge for every 1,000 runs that the log has had.

**Open.** The holder lists members and pages, a retirement lists the log, and a stream writer lists its slots. Those still wait.

**Tests.** `HealthTest.completesErasureWhileAnotherReplicaIsDeniedListings`; `completesErasureWhileItsHolderIsDeniedListings` is an expected failure.
