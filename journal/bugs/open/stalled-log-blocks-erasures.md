# One log that closes no time blocks all erasures (open)

**Symptom.** The root of a dead replica is damaged. Every erasure stays `pending` until it is restored. [A failing large record](../fixed/state/failing-large-record-stops-closed-time.md) no longer has that effect.
After a minute the problem `history` names the log.

**Cause.** Erased records stay in interval objects until those are ingested, and an ingest ends at the lowest closed time of all logs.
A damaged root also pins the segments of every stream that it might name, and nothing shows which keys it has.

**Failed attempt.** `ClosedTimeMonitor` stored the end marker of a log whose root it could not decode, and `FleetPurger` counted such a log as purged. In the simulator:

| Case | Result |
| --- | --- |
| Erasure of a key that the log has never had | It completed |
| The root is restored after 5 minutes | Its five saved writes reached the archive behind the closed time, which the audit reports as a violation of rule 48. So the feed and standbys lose them. Without the change, the feed returned all five |
| Erasure of a key that had just moved from that log | It stayed pending, for a reason that was not traced. It must not complete, since the root can have its content, but no rule of the attempt ensured that |

The attempt turns a delay that a restore of the root ends into a permanent loss, and was discarded. A head names only the key's last logs, so it cannot show that a damaged root lacks the key either.

| Option | Why it was not built |
| --- | --- |
| Rewrite the interval objects for each erasure | Their number grows by 17,000 a day for each log while the time stands still, so this fails within hours |
| Ingest past the log, and merge its records in later | Runs would overlap in time. Key reads, merges, cursors and the standby's windows all rely on their being disjoint, and late records would need the erasures since then |

None of them reaches the pinned segments, which can have the erased content.

**Tests.** `BlockedErasureScenarioTest` has the expected failure.
