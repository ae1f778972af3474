# A clock jump made a key reject current events

Found by the fault tester, a model.

**Symptom.** After a jump of both clocks by 40 days for 5 s, a key with late events on five days answered `outside_window` to current events, also after a restart.

**Cause.** The rewrite of overlapping old runs set the floor to the jumped time minus 35 days, whatever it had dropped.

**Fix.** The rewrite uses the cluster's clock (`journal/bugs/fixed/time/clock-jump-expires-ids.md`), and its floor is never above the timestamps of its inputs.

A stored floor that is over an hour ahead of every clock, and of the time of the key's last checkpoint, cannot come from a saved id. The takeover lowers it
to an hour after its own time (`journal/bugs/fixed/time/lowered-floor-applies-twice.md`).

**No immediate fix exists.** If the upgrade happens within the same jump, the cluster's clock has the jumped time too, and so makes that floor look valid. A developer, a model, found that by reading.
`ProvisionalClockTest.lowersFloorThatEarlierReleaseSetInTheSameStep` shows that the key recovers within 26 hours, when the provisional time has followed the correction.

**Failed attempt (b8ba280e, undone).** A [provisional](clock-jump-at-first-upgraded-start.md) time supported no floor that was a window before it. But every floor from a normal expiry is that old.
A tester, a model, upgraded with correct clocks, and set both back by 40 days before a takeover: the valid floor was lowered, and 1,000 of 1,000 events were counted again.
The attempt also missed keys with events that were dated in the jump. A corrected forward jump and a backward jump leave the same floor, clock object and clocks,
so the key now refuses events in both (`ProvisionalClockTest.keepsValidFloorAtTakeoverDuringBackwardStep`).

**Cost.** None beyond that of the cluster's clock. Events from before the repair stay refused.

**Tests.** `ClusterClockTest`: `keepsBothWindowsAcrossStepAndRestart`, `lowersFloorThatIsInTheFuture`, `keepsValidFloorWhileClocksAreBehindIt`.
