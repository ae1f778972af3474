# The import of a format 1 export serves an erased answer

**Open. No fix has been tried,** for lack of time. Found by the erasure tester, a model. A gap of [the removal of expired results](bug-expired-results-kept.md).

**Symptom.** c3e1efa saved an invoice and 3,000 events, erased the organization 30 hours later, and ran for 30 more. After this release had imported its export, the invoice's retry got 201 with the erased line,
and an id page still had it. With an export from before the erase request's id was dropped, the retry got 410. An upgrade of the source bucket in place removed the answer.

**Cause.** An export of format 1 has no `old` flags, so `ImportedState.restoreRequest` takes expired ids as recent, and `Format1ErasureSearch` does not select their run. Nothing in the file shows the erasure.
By the code, the key is then marked as searched, so the result stays until the run's events expire or it is partitioned. Nobody waited for that.

**The tester's view.** Since the file does not show the erasure, this may be a matter for the docs. They had claimed that every import of an old export continues the erasure.

**Test.** `Format1ErasureTest.removesExpiredResultAfterImportOfFormat1Export` is expected to fail.
