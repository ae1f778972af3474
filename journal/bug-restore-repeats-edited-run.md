# A restore charged an edited run twice

Found by the billing tester, a model.

**Symptom.** Export, change a job's time zone, let it run, restore, and repeat the edit. One month had two webhook ids.

**Cause.** By the repeated edit the run was due, and kept its old time. The time is part of the webhook id.

**Fix.** The restored cluster cannot know whether the original edit came before the run, so the id must not depend on that. A job
keeps its schedule from before the edits of zone and time of day, and `JobPeriods` identifies a run by its time in that schedule.
Using the local time would be simpler, but would change the ids of unedited jobs, and charge them twice after a restore from an
older export. These times only increase, so a later `run_at` cannot get the id of another run. An edit to other dates has no
corresponding run; the restore procedure now cancels the job first, which discards or moves the due run.

**Cost.** Jobs and invoices have new fields. A holder of 0ae465f keeps them, and derives ids from the scheduled time as before.


**Failed attempt.** The first version used the original time even if another run is now scheduled at it. The billing tester showed
two invoices with one webhook id and one charge, when 0ae465f or an operator created the other run's invoice. Such a run now keeps
its scheduled time, which leaves a known issue. A manual invoice for a job's next run gets that run's id, and a run is skipped if
an invoice has its original time. Counting runs in place of mapping times would cover every edit, but needs a record of the used ids.

**Test.** `JobRestoreTest` and `JobPeriodPropertyTest`

The clock tester then found three more sequences with one id on two invoices. The index of invoice ids now also has each period id,
and an invoice whose name is taken gets another. Skipping such an invoice was tried first, and dropped a run; 0ae465f still skips it.
0ae465f also ignores that other name, so it collects such an invoice with the first one's webhook id. Refusing a caller's invoice
with a reserved id would prevent that, but the restore procedure creates exactly such an invoice to suppress a run. Both are known issues.
