# A restore billed the period of a postponed run twice

Found by a tester of the period ids, a model, on real processes. Its scripts were lost, so the case was rebuilt from the code.

**Symptom.** Export, change the time zone, let the job run, restore, and repeat the edit and the invoices. An invoice whose id ended in
`.001Z` or `_` covered no period, so its run created another.

**Cause.** The period of an id was looked up in the job's present schedules. Those ids were in none: they depended on when the edit
was made, and a restore repeats it later. The ids of a schedule between two edits had the same defect.

**Fix.** A run that cannot use a time of its schedule names its period, as `JOB-PERIOD_`, which needs no lookup. A caller's invoice with a
postponed time is refused, with that id in the error. A job keeps its last 20 schedules, and a restored, paused organization looks ids up in them.
Elsewhere they would make a caller's invoice replace an earlier run than the one that has its time.

**Options compared by argument.**

| Option | Verdict |
| --- | --- |
| Name every invoice after its period | Removes the second identity, but a released behaviour changes: an invoice with the scheduled time would no longer replace its run |
| Resolve `.00kZ` as the k-th run after that minute | Wrong if the last run had another pattern, and a caller's own timestamp would replace a run |

**Cost.** A new field in jobs with moved runs.

**What remained.** `0 9-11 * * *` moves from UTC to Berlin, and a caller invoices 09:00, now the second run, before the first has run. A restore
gives that id to the first period, and the second is billed again. With the edit after the first run, the export, the `PUT` and that `POST` are the
same, and the first period is right. Only a later `POST` could tell them apart. Reassigning the period then was not attempted, since it changes
the webhook id of an existing invoice. It would not be a complete fix either: if the source fails just after that invoice, no later `POST` exists.
The two restores then get the same inputs, and one must bill the first period but not the second, the other the reverse.

The restore procedure now supplies the missing input: a recreated invoice states its [`period_id`](../../../decisions/ledger/restored-invoice-numbers.md).
`JobInvoiceTest.coversPeriodWithRecreatedInvoiceThatPrecededEarlierRun` has this case.

**Test.** `JobInvoiceTest`, and `JobPeriodPropertyTest`, which compares the webhook ids of random histories with those of the unedited job
