# Two kills quarantined a correct operation for good

Found by the stress tester, a model. After 4 or 5 kills that were timed to a large transaction, all transactions of the organization were refused
until a release.

**Cause.** A JVM that exits at `OutOfMemoryError` leaves the same provisional entry as one that is killed during a run that allocates much.

**Fix.** A process that refuses the operation stores its own id in the entry after 30 s, then 20 minutes, 13 hours and so on (`Trials`). The entry keeps
applying to all other processes, also those of 0ae465f, until that one has run for 20 minutes.

That left two faults. A third kill, during the trial, refused all transactions for 20 minutes. And a passed trial deleted the entry with its count, so a rare
heap-filling input cost two holders each time.

- The entry has the hash of the request's input. A surviving run removes the earlier exit, so two exits in turn are mostly one request and its retry. Then only that input is refused.
  An exit with another input, or in a timer or completion, applies to all. Timers, completions and store readers obey an entry of any input, so jobs keep their order.
- A passed trial stays in the object as an unconfirmed entry, and later entries inherit its count. At the limit of 1,000 entries, those go first.

0ae465f ignores the new fields, and applies such an entry to all inputs.

**Cost.** An operation that really fills the heap stops one more replica for each trial: three in the first day, four in two years. One that does so with several inputs costs
three holders before all its inputs are refused, where it cost two; a successor that has not read the entry yet adds one, as before. A rare input costs
those holders again after each passed trial, five times in two years. The entry has three more fields.

**Open.** A kill during a trial looks like a failed trial, so the affected input then waits 20 minutes. During a run that allocates much, a kill and an exit at a full heap
leave the same bucket. Any rule that reruns an input within a fixed time of each such kill therefore reruns a heap-filling one without bound. A kill between two runs could be told apart only
by a put before each run of the trial, which was not built. The present provisional entry cannot serve as that put: it starts only once a run has allocated much, and the run does not wait for it,
so a run that fills the heap first would look like a kill, and be tried again every 30 s. The put must be a prerequisite of each command, query, timer and completion of the trial, and a second put must clear it.
That adds two store round trips to those runs, and the kills that showed this bug were timed to the run, so they would still count. `orgledger quarantine release` ends the wait.

**Failed attempt.** A confirmed entry expired after 30 s, then 20 minutes, then 12 hours. That was reverted, since a tester of the fix, a model, showed
that it removed the bound on lost holders:

- A large run that survived deleted the entry and its repeat count. With alternating correct and heap-filling inputs, two replicas exited every 35 s.
- After an expiry, the entry applied again only if the exiting process completed a get and a put. With gets 600 ms slower, all four replicas exited.

Heap occupancy is no evidence: a full
page cache has the same, and a run that really fills the heap leaves no time for a second put.

**Test.** `QuarantineTest.correctCommandRunsWithinAMinuteOfAThirdKill` is an expected failure. The fix has `correctCommandRunsAgainAfterTwoKills` and `exitDuringTrialQuarantinesForLongerWithoutAnotherPut`, `passedTrialLengthensTheNextQuarantine`,
`exitsWithOneInputQuarantineOnlyThatInputUntilAnExitWithAnother` and `survivingRunKeepsTheItemOfAnotherInput`.
