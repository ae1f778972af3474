# An upgrade after a rollback made expired ids match again

**Found by** a developer, a model, on real processes, while testing [the export after a rollback](export-after-rollback-keeps-expired-ids.md).

**Symptom.** This release ran, then 0ae465f for 10 days, and then this release again. A transaction that reused a 10-day-old key got its first answer and had no effect.

**Cause.** The object `clock` lagged by those 10 days, as after a stop, and takes up to two days to follow.

**Fix.** At its first reading, a replica checks whether the object's last update is over 24 hours old. If so, and a member lacks `advances_clock`, it restarts the time for 24 hours as [provisional](../time/clock-jump-at-first-upgraded-start.md).
The reuse then gets `unavailable` for a day, and is applied afterwards. The time for 35 days keeps its lag, which only retains event ids longer.

**Cost.** One LIST and the members' GETs at a start after a day without an update. The limits of a first upgrade during a jump apply to this one too, and to a start in a mixed fleet in the first minutes of a jump.
A rollback of under a day still extends the window by its length, like a stop.

**Open, with no attempt.** A tester of the fix, a model, delayed the first reading until the last old member was retired. The rollback then counts as a stop
(`expiresIdIfMembersOfRollbackAreRetiredBeforeFirstReading`, an expected failure). Retirements could wait for that reading, but then one failing object would stop every erasure.

**Tests.** `ClusterClockTest`: `expiresIdAfterRollbackAndSecondUpgrade`, `keepsIdAfterStopOfUpgradedFleet` and `keepsIdIfSecondUpgradeIsDuringStep`.
