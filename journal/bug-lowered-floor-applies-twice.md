# The repair of a floor let an event apply twice

Found by the clock tester, a model.

**Symptom.** A holder of `0ae465f` dropped its ids during a clock jump, and drained within a minute. The next holder saved the retry of an event again.

**Cause.** The repair (`bug-clock-jump-raises-floor.md`) lowered the floor to one minute ago.

**Fix.** The floor is lowered to 3 s before the takeover. Without a margin, the event that starts the takeover would be rejected.

A dropped event with a later timestamp still looks like a new one, which is a known issue. A first attempt set the floor 61 minutes ahead.
That applies nothing twice, but rejects an hour of current events for good. A retryable refusal would not help, since no later attempt can tell the two apart.
No exact fix exists: the earlier release deleted the ids, so the bucket is the same whichever event it had saved, and that event's retry and another event's first submission need opposite answers.

**Cost.** An event that was in flight for over 3 s at that takeover is rejected.

**Test.** `ClusterClockTest.lowersFloorThatIsInTheFuture`; `refusesDroppedEventThatWasDatedAhead` is an expected failure.
