# The repair of a floor let an event apply twice

Found by the clock tester, a model.

**Symptom.** A holder of `0ae465f` dropped its ids during a clock jump, and drained within a minute. The next holder saved the retry of an event again.

**Cause.** The repair (`journal/bugs/fixed/time/clock-jump-raises-floor.md`) lowered the floor to one minute ago.

**First fix.** The floor was lowered to 3 s before the takeover. Without a margin, the event that starts the takeover would be rejected.

A dropped event with a later timestamp still looked like a new one. A first attempt set the floor 61 minutes ahead.
That applies nothing twice, but rejects an hour of current events for good. A retryable refusal would not help, since no later attempt can tell the two apart.

**No exact fix exists.** In execution 1, the earlier release saved the event X, dated t, and then deleted its id. In execution 2, it did that with Y, which differs only in its id.
The buckets are equal, and X now arrives. Saving it counts it twice in 1, and refusing it rejects a valid event in 2.

That does not rule out a safe fix, which would refuse only up to the latest dropped timestamp, as a valid floor does. But the bucket need not have that timestamp.
Let a library command add 1 under the id X dated t in execution 1, and under Y dated 30 minutes earlier in execution 2. The buckets are equal again, and X arrives at t. Saving it in 2 applies it twice in 1.

**Failed attempt: the ledger's timestamps.** A meter stores the latest timestamp of its unbilled usage. In a prototype, the first event after a lowered floor recorded that timestamp, and the meter refused new ids up to it.
On real processes, 0ae465f saved five days of events, its clocks jumped by 40 days, and the upgrade followed their correction.

| Organization | Retry of the dropped event | 1,000 new events with the current time |
| --- | --- | --- |
| Had one event dated 30 minutes ahead; without the prototype | Counted again | Saved |
| The same, with it | Rejected | All rejected |
| The same, with an invoice in the jump, which empties the meter's slots | Counted again | Saved |
| Had no such event, with it | | Saved |

It prevents one double count by rejecting 30 minutes of valid events for good, and does nothing once the usage is billed, as by a monthly job that the jump runs. It was discarded.

**Final fix.** The first attempt is back: the floor is lowered to an hour after the takeover. Of the two errors, a rejection is visible to the caller, and a double count is not.
Only a release before 0.2.0 sets such a floor.

**Cost.** Such a key rejects the events that are dated up to an hour after that takeover.

**Tests.** `ClusterClockTest`: `lowersFloorThatIsInTheFuture` and `refusesDroppedEventThatWasDatedAhead`.
