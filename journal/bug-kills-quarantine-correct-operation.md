# Two kills quarantined a correct operation for good

Found by the stress tester, a model. After 4 or 5 kills that were timed to a large transaction, all transactions of the organization were refused
until a release.

**Cause.** A JVM that exits at `OutOfMemoryError` leaves the same provisional entry as one that is killed during a run that allocates much.

**Fix.** A confirmed entry applies for 30 s, after a further exit for 20 minutes, and then for 12 hours. A large run that survives removes it. Entries
that earlier releases confirmed expire too. Heap occupancy was considered as evidence, but a full page cache has the same, and a run that really fills
the heap leaves no time for a second put.

**Cost.** An operation that really fills the heap costs one more holder at each expiry, unless an operator adds a permanent item. The entry has a new
field, `repeat_count`. Replicas of 0ae465f ignore it and apply a confirmed entry without expiry.

**Test.** `QuarantineTest`.
