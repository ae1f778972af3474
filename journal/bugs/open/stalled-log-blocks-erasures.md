# One log that closes no time blocks all erasures (open)

**Symptom.** The root of a dead replica is damaged. Every erasure stays `pending` until it is restored. [A failing large record](../fixed/state/failing-large-record-stops-closed-time.md) no longer has that effect.
After a minute the problem `history` names the log.

**Cause.** Erased records stay in interval objects until those are ingested, and an ingest ends at the lowest closed time of all logs.
A damaged root also pins the segments of every stream that it might name, and nothing shows which keys it has.

| Option | Why it was not built |
| --- | --- |
| Declare the log's last seconds lost, and go on | That turns a root that can be restored into a permanent gap of the feed and of every standby, without an operator's decision |
| Rewrite the interval objects for each erasure | Their number grows by 17,000 a day for each log while the time stands still, so this fails within hours |
| Ingest past the log, and merge its records in later | Runs would overlap in time. Key reads, merges, cursors and the standby's windows all rely on their being disjoint, and late records would need the erasures since then |

None of them reaches the pinned segments, which can have the erased content.

**Tests.** `BlockedErasureScenarioTest` has the expected failure.
