# A restore made expired ids match again

Found by the tester of stored data, a model. A regression of [the provisional time](../time/clock-jump-at-first-upgraded-start.md) that needed no wrong clock.

**Symptom.** A quiet organization had keys that were 10 days old. It was upgraded from 0ae465f, exported on that day, and restored. An erasure and a pause that reused those keys got 200 and had no effect.

**Cause.** An export takes a run as old only by its key's `confirmed_seconds`, and the import starts the 24 hours of all other ids again. That time lags on the provisional day, and in a key without a recent checkpoint.
The export marked ids by its own clocks only in runs that the search for erasures of format 1 had selected, and only if they had a result.

**Fix.** In every run that has expired by both the exporter's clock and the store's, an id without a timestamp gets one constant hash and no result. A lookup that finds it is undecided, as [on the provisional day](../time/provisional-time-revives-ids.md), so the request gets `unavailable`.

| Rejected on paper | Why not |
| --- | --- |
| Export the run as old, as 0ae465f did | After an export during a jump, a retry is applied twice |
| XOR the hash of empty results too | The export of a restored key would undo that mark. `erased` also means "applied", which is false for a reuse |

**Cost.** For their 24 hours after the import, such keys cannot be reused; 0ae465f applied them at once. An export while both clocks are a day ahead now omits the live answers of any key's runs, not only before its first takeover.
A client that retries such a request past those 24 hours has it applied again.

**Correction.** A tester of the fix, a model, saw that refusal after an ordinary restore, for 58 to 74 hours, since a small key's ids stay in its buffer. The export of a fleet that had been stopped for a day also lost answers.
The export now reads the cluster's clock for such a run, with one more GET for that key. If that time is confirmed, it decides, so the costs above apply only until then (`expiresExportedIdsByConfirmedClusterTime`).

**Still open, and without a fix in the export.** [A stop and a rollback are now told apart](export-after-rollback-keeps-expired-ids.md). But where 0ae465f ran last, the bucket has no monotonic time,
and an idle key's head does not change. Two histories then give the exporter the same bucket and the same clock readings: two days have passed since the flush, or none has and its clocks are two days ahead.
The answer must go in the first, since its key may be reused and format 1 may have erased it. It must stay in the second.

| Store | Choice | Why |
| --- | --- | --- |
| With `Date` | Omit the answer, and refuse the id | The second history needs two wrong clocks. The refusal lasts at least 24 hours from the import, so it outlasts the id's window |
| Without | Keep the answer | Omitting it was tried, and [one wrong clock lost live answers](../state/expired-results-kept.md) |

Leaving the choice to the importer's clocks would put erased answers into every such file.

**Tests.** `ExpiredResultRemovalTest.defersReuseOfIdThatExpiredAfterTheConfirmedTime`. Its `exportsLiveResultWhileBothClocksAreAhead` and `omitsErasedResultOnStoreWithoutClock` are expected to fail.
