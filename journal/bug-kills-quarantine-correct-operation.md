# Two kills quarantined a correct operation for good

Found by the stress tester, a model. After 4 or 5 kills that were timed to a large transaction, all transactions of the organization were refused
until a release.

**Cause.** A JVM that exits at `OutOfMemoryError` leaves the same provisional entry as one that is killed during a run that allocates much.

**Fix.** A process that refuses the operation stores its own id in the entry after 30 s, then 20 minutes, 13 hours and so on (`Trials`). The entry keeps
applying to all other processes, also those of 0ae465f, until that one has run for 20 minutes.

**Cost.** An operation that really fills the heap stops one more replica for each trial: three in the first day. If its bad input comes less often than every
20 minutes, each costs what the first did. The entry has one more field.

**Open.** A kill during a trial looks like a failed trial, so the operation then waits 20 minutes.

**Failed attempt.** A confirmed entry expired after 30 s, then 20 minutes, then 12 hours. That was reverted, since a tester of the fix, a model, showed
that it removed the bound on lost holders:

- A large run that survived deleted the entry and its repeat count. With alternating correct and heap-filling inputs, two replicas exited every 35 s.
- After an expiry, the entry applied again only if the exiting process completed a get and a put. With gets 600 ms slower, all four replicas exited.

Heap occupancy is no evidence: a full
page cache has the same, and a run that really fills the heap leaves no time for a second put.

**Test.** `QuarantineTest.correctCommandRunsAgainAfterTwoKills` and `exitDuringTrialQuarantinesForLongerWithoutAnotherPut`.
