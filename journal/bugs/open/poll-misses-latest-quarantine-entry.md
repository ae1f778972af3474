# Polls that were 1 s apart missed a late quarantine entry

**Found by** simulator seed 763007913, which a developer, a model, ran: "a command blocked 3 holders".

**Trace.** The first holder blocked at 8.969 s, and its entry was stored at 10.466 s, after the longest detection time. Earlier failures had used up the third holder's burst of polls.
Its polls returned at 10.464 s and 11.472 s, and it ran the command at 11.471 s.

**Cause.** [The interval of 1 s](../fixed/library/limited-polls-miss-quarantine-entry.md) was derived from the 1.3 s between two seals, as if the entry were stored by the first. The entry can take 1.5 s, and the third run follows after 2.5 s. That left no time for the put and the get.

**Attempt.** With `SUSTAINED_POLL_INTERVAL_NANOS` at 850 ms, the seed passes, with another schedule. At 800 ms, so do the seed, the test below and `FirstShardLoadScenarioTest`, whose limit is 12 polls in 10 s.
While members keep failing, 850 ms costs each replica 1.18 polls a second in place of one, by calculation.
It was not kept only because it shifts the schedule of every simulation with several failures, and there was no time to run all scenarios and mutants before the release.
No takeover waits for a poll, so a slow put or get could still cost a third holder.

**Test.** `QuarantinePollTest.pollsBetweenLatestEntryAndThirdRunAfterManyFailures`, an expected failure.
