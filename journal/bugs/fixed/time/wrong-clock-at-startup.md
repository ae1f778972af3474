# A starting replica trusted the wrong clock

[The time as an interval](../../../decisions/time/clocks.md) has replaced the fix below, and bounds the error that it left.

Found by the clock tester, a model.

**Symptom.** A replica that started while the store was 10 minutes ahead billed early. After a stop of all replicas, one whose wall clock or store was days behind gave a new job runs from before its creation.

**Cause.** `ExecutionClock` trusted the wall clock only if it was near the cluster's clock and 30 minutes from the store's. But the cluster's clock lags after a stop, so it is only a lower bound.

**Fix.** A clock behind that bound is ignored. If neither is, a store that is ahead looks the same as a wall clock that stopped with the replicas.
Commands then use the store's time, and timers wait for both clocks.

**Cost.** Until the clocks agree, such a replica fires timers late by their difference. If the store is the one ahead, commands see its time, and beyond 35 days current events get `unavailable`.
A store that is behind by less than the length of the stop is [still trusted](store-behind-after-stop.md).

**Tests.** `ExecutionClockTest`: `limitsTimersWhileStoreIsAheadSinceTheStart`, `ignoresClockThatIsBehindAfterStopOfThreeDays`. `ClockStepScenarioTest.firesNoTimerEarlyAtReplicaThatStartsWhileStoreIsAhead`.

Commands [no longer get](../../open/brief-clock-jump-runs-jobs.md) the store's time while it is over a minute ahead and either clock may be right.
