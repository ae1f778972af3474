# The feed returns erased content before the erasure's marker (partly fixed)

Found by an independent tester, a model, on real processes at feature level 4.

**Symptom.** The only replica was killed during erasures. `get` showed them, and a later export of changes had the erased events. While puts under `erasures/` and `changes/` failed, the feed had the content for as long as the fault lasted. None of those erasures was answered.

**Cause.** The [marker](../fixed/commit/feed-returns-erased-content.md) follows the save. Reads of a key see the erasure in its log, and the feed knew only markers and the archive.

**Fix.** `UnarchivedErasures` reads the root and stream of each log that is neither closed nor read up to 10 s ago, or up to the request's end time once that has passed. An export's end time is its start, so it reads each log once.
The feed omits the records before the erasures that it finds there, if the log's indexes show them saved.

**Cost.** In a simulation of two working replicas without a stream, 200 pages of the feed read no log, and 200 pages with one end time read each root once. A stream adds the reads of its slots.
A reader reads each late log every 10 s, and so does one whose clock is 10 s ahead. A Java caller that passes the current time as each page's end time reads all logs for each page. A page now waits while those reads fail; a damaged log is skipped. None of this was measured in a large fleet.

**Left,** only for an erasure that is not answered yet:

| Case | The content stays in the feed |
| --- | --- |
| The log is not late, and the read has no end time | Until the marker, for at most 10 s |
| The marker's put fails, and the log has moved the record to an interval object | Until the marker or the ingest, which waits for the closed time of all logs |
| Only zonal buckets have the erasure, or its log is damaged | Until a root has it, or the next holder stores the marker |

| Option for the rest, not built | Why not |
| --- | --- |
| Read all logs for each page | At least 400 more requests for each page at 400 replicas |
| Read the interval objects that have an erasure | Up to 16 requests for each of them in a working cluster, and a damaged one would fail old pages |
| Hide records for an erasure in zonal buckets | An accepted loss drops it, and consumers would lack those records for good |
| Put the marker before the save, and let the feed load that key | It is exact. But the erasure must wait unsaved like a large record, so failing puts would stop the closed time, and markers of unsaved erasures need a collector. It changes rules 45 and 52 and their models |
| Reads of a key wait for the marker | `get` and exports would fail in a stopped fleet |

**Tests.** `UnmarkedErasureScenarioTest`, with the mutants `rule52/feed-ignores-late-log` and `rule52/feed-applies-unsaved-erasure`. `omitsErasedRecordsFromFeedBeforeLogIsLate` and `omitsErasedRecordsFromExportIfOnlyIntervalObjectHasErasure` are expected failures, and `keepsRecordsIfOnlyZonalBucketsHaveErasure` shows the zonal case. A damaged log has no test.
