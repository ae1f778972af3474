# A clock jump made a key reject current events

Found by the fault tester, a model.

**Symptom.** After a jump of both clocks by 40 days for 5 s, a key with late events on five days answered `outside_window` to current events, also after a restart.

**Cause.** The rewrite of overlapping old runs set the floor to the jumped time minus 35 days, whatever it had dropped.

**Fix.** The rewrite uses the cluster's clock (`bug-clock-jump-expires-ids.md`), and its floor is never above the timestamps of its inputs.

A stored floor that is over an hour ahead of every clock, and of the time of the key's last checkpoint, cannot come from a saved id. The holder lowers it
to its own start, or to one minute ago if that is later. The dropped ids stay below it, so their retries are still refused.

One case cannot be decided, since the bucket has neither the dropped ids nor the true time of the jump. An event may be dated up to an hour ahead. If such an event
was dropped less than an hour before the repair, its retry looks like a new event. The changelog therefore says to wait for that hour.

**Cost.** None beyond that of the cluster's clock. Events from before the repair stay refused.

**Tests.** `ClusterClockTest`: `keepsBothWindowsAcrossStepAndRestart`, `lowersFloorThatIsInTheFuture`, `keepsValidFloorWhileClocksAreBehindIt`.
