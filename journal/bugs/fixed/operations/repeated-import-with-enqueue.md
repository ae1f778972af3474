# A repeated import with `enqueue` was a conflict

Found by the library tester, a model.

**Symptom.** `CONFLICT` in place of `ALREADY_IMPORTED`.

**Cause.** The content hash covered the time of the import, also for `setTimerAfter`.

**Fix.** Those records are hashed with relative times.

**Cost.** None. Such an import by the earlier release still conflicts, since the time in its hash is unknown; nothing is changed
then.

**Test.** `ScheduledImportTest.recognizesARepeatAtALaterTime`
