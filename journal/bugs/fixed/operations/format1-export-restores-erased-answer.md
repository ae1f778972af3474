# The import of a format 1 export serves an erased answer

Found by the erasure tester, a model. A gap of [the removal of expired results](../state/expired-results-kept.md).

**Symptom.** c3e1efa saved an invoice and 3,000 events, erased the organization 30 hours later, and ran for 30 more. After this release had imported its export, the invoice's retry got 201 with the erased line,
and an id page still had it. With an export from before the erase request's id was dropped, the retry got 410. An upgrade of the source bucket in place removed the answer.

**Cause.** An export of format 1 has no `old` flags, so `ImportedState.restoreRequest` takes expired ids as recent, and `Format1ErasureSearch` does not select their run.
By the code, the key is then marked as searched, so the result stays until the run's events expire or it is partitioned. Nobody waited for that.

**Fix.** The ledger of format 1 deleted an invoice or a job only in an erasure. An answer whose subject is absent therefore precedes one (`Format1Results`), and so do all earlier answers.
The import omits those results, and keeps their ids with a marked hash. A retry gets `erased`, and other content gets `id_conflict`. The content hash is that of the file, so a repeated import is still recognized.
An application's `clear()` deleted invoices too, so nothing is omitted unless two later versions lack their ids, which is the least that a dropped run leaves.
At first one sufficed, and a tester, a model, lost 6 of 48 live answers after a `clear()` and one timer.

**Failed attempt (43cd420d).** The erase request's id went with a whole run, which leaves at least two versions without ids between two runs. I omitted the answers before each such gap if the earlier events
were over 23 hours old, and guessed that job runs would rarely look the same. A tester, a model, measured it: 155 of 2,864 live answers were lost, in 12 of 120 organizations that were never erased.

**Still open, and without a fix.** These two histories of c3e1efa give the same evidence: a run with events and a transaction, two versions without ids, and a webhook job that has run.

| History | The transaction's retry must get |
| --- | --- |
| The two versions are the job's run and its delivery | Its first answer |
| They are an erasure and the job's large `PUT`, whose id run was dropped | `erased` |

The file has no time of a write or of the export. A job's `run_count` does not account for the gaps, since each failed attempt takes a version too. The import keeps such answers, because a live one must not be lost.

An import by an earlier release has already stored erased answers as recent, and that is not undone. They are returned for 24 hours from that import.

**Cost.** A conflict takes one more lookup, in pages that it has read already. The import takes 8 bytes of heap for each id of a format 1 organization.
After an application's `clear()` and two later timers, the answers up to the last cleared invoice are omitted too.
The file cannot always tell: take a run with an invoice's answer, late events and an application's command, and then two versions without ids. Either the command cleared the key and two timers fired,
or it changed nothing and the two versions are a dropped run with an erasure. The file has only a hash of the command.

**Tests.** `ErasedResultImportTest` and `Format1ResultFilterTest`, whose `removesResultsThatDoNotShowTheirErasure` and `keepsResultsBeforeClearAndTwoTimers` are expected to fail.
