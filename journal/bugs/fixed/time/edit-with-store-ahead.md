# An edit kept the old price while the store's clock was ahead

Found by a tester, a model. It was a regression of [the choice of a clock at the start](wrong-clock-at-startup.md).

**Symptom.** A replica restarted with the store 10 minutes ahead. A price that was edited 8 minutes before a run was billed unchanged, and a new job skipped that run.

**Cause.** Timers waited for both clocks, but commands decided by the store's alone whether a run was due.

**Fix.** While the store has been ahead since the start, a command first runs at the wall clock's time, without being applied. If it finds a timer
that the store shows as due, or sets one between the two times, the write gets `unavailable`.

**Why not the right time.** A wall clock at the cluster's time and a store a day later are the readings of two histories: the store is ahead, or
the machine was off for a day and its clock stopped. `ExecutionClockTest` has both, with opposite expectations, so `ignoresStoreThatIsAheadAtTheStart` stays an expected failure.
Refusing every command that reads the time would stop a new cluster whose clock is 6 s behind.

A store that is behind is still trusted after a stop. Those are the readings of any replica that starts with its wall clock ahead, which must accept jobs.

**Cost.** Until the clocks agree, commands run twice, and those job writes are refused, also if the wall clock is the wrong one. Nothing stored or sent changes.

**Test.** `StartupClockTest`.

This fix missed other uses of the time, and [was replaced](../../open/brief-clock-jump-runs-jobs.md).
