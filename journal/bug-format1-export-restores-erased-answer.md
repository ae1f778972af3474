# The import of a format 1 export serves an erased answer

Found by the erasure tester, a model. A gap of [the removal of expired results](bug-expired-results-kept.md).

**Symptom.** c3e1efa saved an invoice and 3,000 events, erased the organization 30 hours later, and ran for 30 more. After this release had imported its export, the invoice's retry got 201 with the erased line,
and an id page still had it. With an export from before the erase request's id was dropped, the retry got 410. An upgrade of the source bucket in place removed the answer.

**Cause.** An export of format 1 has no `old` flags, so `ImportedState.restoreRequest` takes expired ids as recent, and `Format1ErasureSearch` does not select their run.
By the code, the key is then marked as searched, so the result stays until the run's events expire or it is partitioned. Nobody waited for that.

**Fix.** The file has two kinds of evidence, and `Format1ResultFilter` uses both.

- Format 1 deleted an invoice or a job only in an erasure. An answer whose subject is absent therefore precedes one (`Format1Results`).
- The erase request's id went with a whole run, which left at least two versions without ids between two runs. The earlier runs survived only through an id with a timestamp, and
  all their timestamps are over 23 hours old. The order of the file shows the extents of the runs and of the buffer, so the gaps that timers and deliveries leave within them do not count.

The import omits the results up to either point, and keeps the ids with a marked hash. A retry gets `erased`, and other content gets `id_conflict`. The content hash is that of the file, so a repeated import is still recognized.

| Rejected on paper | Why |
| --- | --- |
| Only the first kind of evidence | It misses the sums of transactions, and a job that was created again |
| Drop those ids as expired | Two background writes just after a flush leave the same file as a dropped run. A live id would then be applied twice |
| Set an erasure mark | A dropped run need not have had an erase request, and `GET …/erasure` would report one |
| Count every gap | An organization with an hourly webhook would lose nearly all its answers |

**Cost.** In that ambiguous file, the retry of a live id gets `erased` instead of its first answer. No rule can serve both histories. A conflict takes one more lookup, in pages that it has read already.

An import by an earlier release has already stored such answers as recent, and that is not undone. They are returned for 24 hours from that import. If c3e1efa did it, its next export has only the first kind of evidence.

**Tests.** `Format1ResultFilterTest` and `ErasedResultImportTest`. They replace an expected failure that gave the state builder neither kind of evidence.
