# A clock jump expired request ids

The current design is in [the decision on clocks](../../../decisions/time/clocks.md).

Found by the fault tester, a model.

**Symptom.** The wall clocks of holder and store jumped 40 days ahead for 5 s. A retry under a 14 s old `Idempotency-Key` then debited twice.
So it did after a jump of only the holder's wall and monotonic clocks.

**Cause.** Ids expired by the earlier of the two wall clocks, and one reading was enough. The store's time was its last `Date` header plus the
holder's monotonic time, so the two were not independent. A backward jump of both had the same effect, by stamping runs too early.

**Fix.** The object `clock` is a third clock. Each replica reads it once a minute, and one that finds it unchanged adds its monotonic time since
the previous read: at most 3 minutes, and never past the store's clock. The object also records the smallest and the largest offset of the store's
clock over a period. At the period's end it moves by the part of the offset that lasted throughout. It has one such time for each window, with that window as its period.

Ids expire by the earliest of the three clocks. They are stamped with the latest, including the step that the current period may still apply. Any later step is a whole
window away. A process that has not read the object, such as an export or import, drops nothing, and takes the time from the key's last checkpoint. The store's time is unknown 10 s after its last response.

The alternatives were compared on paper:

| Option | Why not |
| --- | --- |
| The key's age, as in format 1 | Idle keys never expire across deploys (`journal/decisions/state/id-expiry.md`) |
| Each process compares the wall clocks with its monotonic clock | A process that starts during the jump sees none. That is a machine that boots with a wrong clock |
| A process expires nothing in its first minutes | It protects only against shorter jumps. With 24 hours, a fleet that is deployed daily expires nothing |

**Cost.** One get per replica and about one put per cluster each minute; one new object, and 6 bytes in a head. After a stop of all replicas, ids stay for up to two more windows.
The first replica that finds no object [at first trusted](clock-jump-at-first-upgraded-start.md) its clocks. Replicas of `0ae465f` ignore the object and the field, and keep the bug for their keys.

**Tests.** `ClusterClockTest`, `ServerClockTest`, `ClockStepScenarioTest.recognizesRetryAfterAllWallClocksJumpAndReturn`.
