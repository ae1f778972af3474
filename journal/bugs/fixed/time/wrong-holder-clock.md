# One holder's wrong clock had final effects

This fix is superseded by [the time as an interval](../../../decisions/time/clocks.md).

A documented limit; shown by the billing tester, a model.

**Symptom.** A holder whose clock was hours off billed a job early, rejected a current event for good, parked a webhook at once, or created a job without its first run.
The simulator exempted all of that in seeds with large clock jumps, and ran no job edits there.

**Cause.** Commands, timers and the outbox read only the holder's wall clock.

**Fix.** They read one `ExecutionClock`. It is the wall clock while the store's is within 5 s, and otherwise the store's. If only the store's clock has stepped, by its own
consecutive readings or against the cluster's clock, it is the wall clock. Continuing by monotonic time when both differ left one replica apart from its peers, which the simulator found. After a gap in monotonic time, timers wait for a response of the store, for up to 10 s.
A timestamp that another clock shows in its window gets `unavailable`, also for a minute after a jump of both. A first attempt asked the cluster's clock for that, and delayed
the final answer for days after a real stop. A retry that either clock shows as too old waits. The simulator's exemptions are deleted.

| Option, compared on paper | Why not |
| --- | --- |
| The earlier of the two clocks | A clock that is behind then gives a new job runs from before its creation |
| Always the store's clock | Its jump would run the jobs of the whole fleet early |
| The cluster's clock | It cannot tell a jump of both clocks from a stop of all replicas, so jobs would be late for a day after each stop |

Jobs therefore still follow a jump of both clocks. Until it ends, it has the readings of a correction, so a wait covers only shorter jumps.
A wait of 10 s was built, and passed `firesNoTimerEarlyDuringBriefJumpOfAllClocks` and 8,000 seeds. It was withdrawn because it delays timers after every real step:
three cases of `TimerScenarioTest` and two tests on real processes, which expect runs soon after a step, failed. Also refusing job writes in that time failed a seed's check of availability.
A hold of a minute was [built and undone](../../open/brief-clock-jump-runs-jobs.md) too.

**Cost.** Two more clock readings for each request, and up to 40 gets after a step. Nothing stored or sent changes.

**Tests.** `ExecutionClockTest`, two cases each of `ClockStepScenarioTest` and `ClockStepTest`, and the simulator's ledger seeds.

The object `clock` at first began at the store's time. A tester, a model, upgraded beside a store that was 10 minutes ahead, and a job ran
early. It now begins at the earlier clock (`ClusterClockTest.startsAtWallTimeIfStoreIsAhead`).
