# An export could not tell a rollback from a stop

**Found by** two testers of [the export's use of the cluster's clock](restore-revives-expired-ids.md), both models.

| History | After the restore |
| --- | --- |
| The clock is confirmed, and 0ae465f then runs for 10 days | A pause with a 10-day-old key got 200 and had no effect |
| The clock is provisional, and the fleet stops for 30 hours | A retry that the source still answers got `unavailable` for a day, and was then applied again |

**Cause.** 0ae465f does not update the object `clock`, so that lags after a rollback as after a stop. The export assumed a stop if the time was confirmed, and a rollback if it was provisional.

**Fix.** A replica sets `advances_clock` in its member object, which stays until a successor retires its log. For a run that was live at the clock's last update, `ClockSupportCheck` reads those objects.
If all have the field, the ids keep their answers. Otherwise they are undecided, as before the upgrade. A confirmed time now also counts on a store without `Date`, as it does for a holder.

| Rejected on paper | Why not |
| --- | --- |
| A head without `confirmed_seconds`, or a later flush, as the evidence | Misses a key that 0ae465f held but never checkpointed |
| Export those ids as expired | After an export during a jump, a retry is applied twice |

**Cost.** Two bytes in a member object, which 0ae465f and its `fsck` ignore. One LIST for each key with such a run, and a GET of each member, which is cached. After a rollback, a restored expired key is refused for up to three days; 0ae465f applies it.

**Tests.** `ExpiredResultRemovalTest`: `defersReuseOfIdThatExpiredAfterRollback`, `exportsLiveResultOfFleetThatStoppedWhileProvisional` and `expiresExportedIdsOnStoreWithoutClock`.

**Superseded.** A rollback to 0ae465f is [no longer supported](../../../decisions/operations/feature-level.md), so a clock that lags means a stop, and `ClockSupportCheck` and its first test are deleted.
A run that only the exporter's clock shows as expired is now undecided also on a store without `Date`; it kept its answers there, including those that format 1 had erased.

**No exact fix exists** for an export before the cluster's clock is confirmed. A new run under clocks that are two days ahead, and a run of two days under correct clocks, are the same bytes and readings.
The first needs its answers, and the second must lose them. Both are exported as undecided, so a retry gets `unavailable`, and nothing leaks or is applied twice.
