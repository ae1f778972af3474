# Two kills quarantined a correct operation for good

Found by the stress tester, a model. After 4 or 5 kills that were timed to a large transaction, all transactions of the organization were refused
until a release.

**Cause.** A JVM that exits at `OutOfMemoryError` leaves the same provisional entry as one that is killed during a run that allocates much.

**Open.** An operator must release the item.

**Failed attempt.** A confirmed entry expired after 30 s, then 20 minutes, then 12 hours. That was reverted, since a tester of the fix, a model, showed
that it removed the bound on lost holders:

- A large run that survived deleted the entry and its repeat count. With alternating correct and heap-filling inputs, two replicas exited every 35 s.
- After an expiry, the entry applied again only if the exiting process completed a get and a put. With gets 600 ms slower, all four replicas exited.

Another attempt must renew the entry in the store before a trial run, and keep it after a run that survives. Heap occupancy is no evidence: a full
page cache has the same, and a run that really fills the heap leaves no time for a second put.

**Test.** `QuarantineTest.correctCommandRunsAgainAfterTwoKills`, an expected failure.
