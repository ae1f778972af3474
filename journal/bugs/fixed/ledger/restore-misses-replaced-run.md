# A restore missed six ways in which a run was replaced

**Found by** an independent tester, a model, on real processes. Each charged a fee twice, without a confirmation.

| Case | Cause | Fix |
| --- | --- | --- |
| The replacement existed at the target | Only newer invoices counted | Every kept invoice counts, and so does any other since the job's last run, which may have been paid before the target |
| An invoice of 0 had replaced the run | Only a changed job got a record | So does one whose removed invoice has another fee than the job |
| Three restores | The current record replaced the past one | They are merged |
| An edit had merged two runs | An invoice of the job itself counted for its own run only | It does so only if it has that run's fee |
| The job was removed, and created again | An absent job got no invoice in its record | It does |
| The cancellation had the update time of the creation | That time alone showed a change | The status and the definition are compared too |

A second tester broke the first version three times. A removed invoice of 0 for a later run now extends the record to that run. One without usage differs from a job with usage. An earlier invoice counts also if its id names another job's run.
[One rule](revived-job-beside-pending-replacement.md) has since replaced all of these.

The error also truncated a long id of the invoice that it asked for.

**Cost.** More confirmations: the first run after an undone change of a fee that was charged needs one.

**Test.** `RevivedRunTest`.
