# The restore procedure undid writes and charged twice

Found by the second tools tester, a model.

**Symptom.** Followed word for word, it erased events that the restored fleet had saved, revived cancelled and erased jobs, and
billed the usage of a new cron job again.

**Cause.** It admitted traffic before the repeated operations, and omitted three cases: edits before an erasure, organizations
that the import does not pause, and the past runs of a job that the backup lacks.

**Fix.** Only the procedure changed. The restored cluster has no record of what happened after the export, so it cannot tell a
repeated request from a new one.

**Cost.** Callers wait until the repetition is done.

**Test.** None in this repository; the tester ran the procedure on real processes.

The first rewrite recreated only the invoices of new cron jobs. A third tester, a model, still charged usage twice after replaced and edited
jobs. The current text, which recreates every invoice without collecting it, passed that tester's 29 histories.
