# A clock jump made a key reject current events

Found by the fault tester, a model.

**Symptom.** After a jump of both clocks by 40 days for 5 s, a key with late events on five days answered `outside_window` to current events, also after a restart.

**Cause.** The rewrite of overlapping old runs set the floor to the jumped time minus 35 days, whatever it had dropped.

**Fix.** The rewrite uses the cluster's clock (`bug-clock-jump-expires-ids.md`), and its floor is never above the timestamps of its inputs.

A stored floor that is over an hour ahead of every clock, and of the time of the key's last checkpoint, cannot come from a saved id. The takeover lowers it
to its own time (`bug-lowered-floor-applies-twice.md`).

If the upgrade happened within the same jump, the cluster's clock had the jumped time too, and so made that floor look valid. A developer, a model, found that by reading.
A [provisional](bug-clock-jump-at-first-upgraded-start.md) time now supports no floor that is a window before it (`ProvisionalClockTest.lowersFloorThatEarlierReleaseSetInTheSameStep`).

**Cost.** None beyond that of the cluster's clock. Events from before the repair stay refused.

**Tests.** `ClusterClockTest`: `keepsBothWindowsAcrossStepAndRestart`, `lowersFloorThatIsInTheFuture`, `keepsValidFloorWhileClocksAreBehindIt`.
