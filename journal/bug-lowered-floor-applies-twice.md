# The repair of a floor let an event apply twice

Found by the clock tester, a model.

**Symptom.** A holder of `0ae465f` dropped its ids during a clock jump, and drained within a minute. The next holder saved the retry of an event again.

**Cause.** The repair (`bug-clock-jump-raises-floor.md`) lowered the floor to one minute ago.

**Fix.** The floor is lowered to 3 s before the takeover. Without a margin, the event that starts the takeover would be rejected.

A dropped event with a later timestamp still looks like a new one, which is a known issue. A first attempt set the floor 61 minutes ahead.
That applies nothing twice, but rejects an hour of current events for good. A retryable refusal would not help, since no later attempt can tell the two apart.

**No exact fix exists.** In execution 1, the earlier release saved the event X, dated t, and then deleted its id. In execution 2, it did that with Y, which differs only in its id.
The buckets are equal, and X now arrives. Saving it counts it twice in 1, and refusing it rejects a valid event in 2.

That does not rule out a safe fix, which would refuse only up to the latest dropped timestamp, as a valid floor does. But the bucket need not have that timestamp.
Let a library command add 1 under the id X dated t in execution 1, and under Y dated 30 minutes earlier in execution 2. The buckets are equal again, and X arrives at t. The fault case W7 requires `saved` in 2, which applies it twice in 1.

The ledger does store the latest timestamp of its unbilled usage, so a partial fix is possible. It was not built. The takeover would have to ask the application, which takes a new interface and a scan of all meters.
Also, a jump of over 35 days runs a monthly invoice job, which bills that usage.

**Cost.** An event that was in flight for over 3 s at that takeover is rejected.

**Test.** `ClusterClockTest.lowersFloorThatIsInTheFuture`; `refusesDroppedEventThatWasDatedAhead` is an expected failure.
