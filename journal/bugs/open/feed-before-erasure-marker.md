# The feed returns erased content before the erasure's marker (open)

Found by an independent tester, a model, on real processes at feature level 4.

**Symptom.** The only replica was killed during erasures. `get` showed them, and a later export of changes had the erased events. While puts under `erasures/` and `changes/` failed, the feed had the content for as long as the fault lasted. None of those erasures was answered.

**Cause.** The [marker](../fixed/commit/feed-returns-erased-content.md) follows the save. Reads of a key see the erasure in its log, and the feed knew only markers and the archive.

**Failed attempt, 9ad37eca.** The feed read the root and stream of each log that was 10 s late, and an export read each log once. Both omitted the records before the saved erasures that they found. The tester's scripts passed.
It left the content for up to 10 s, and for longer if only an interval object, zonal buckets or a damaged log had the erasure.
A second tester then found that the feed answered 503, and exports failed, while one shard was down or GETs under `logs/` failed, since each page waited for those reads. The commit was reverted. A timeout for each log was not built: 400 late logs, eight at a time, would still outlast a request.

| Option, not built | Why not |
| --- | --- |
| Read all logs for each page | At least 400 more requests for each page at 400 replicas |
| Read the interval objects that have an erasure | Up to 16 requests for each of them in a working cluster, and a damaged one would fail old pages |
| Hide records for an erasure in zonal buckets | An accepted loss drops it, and consumers would lack those records for good |
| Put the marker before the save, and let the feed load that key | It is exact. But the erasure must wait unsaved like a large record, so failing puts would stop the closed time, and markers of unsaved erasures need a collector. It changes rules 45 and 52 and their models |
| Reads of a key wait for the marker | `get` and exports would fail in a stopped fleet |

**Tests.** Five expected failures in `UnmarkedErasureScenarioTest`. Its `returnsArchivedRecordsWhileReadsOfLogsFail` fails with the attempt.
