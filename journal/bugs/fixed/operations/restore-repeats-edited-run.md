# A restore charged an edited run twice

Found by the billing tester, a model.

**Symptom.** Export, change a job's time zone, let it run, restore, and repeat the edit. One month had two webhook ids.

**Cause.** By the repeated edit the run was due, and kept its old time. The time is part of the webhook id.

**Fix.** The restored cluster cannot know whether the original edit came before the run, so the id must not depend on that. A job
keeps its first time zone and the distance of each time of day to its original one, and `JobPeriods` identifies a run by that original time.
Using the local time would be simpler, but would change the ids of unedited jobs, and charge them twice after a restore from an
older export. These times only increase, so no two runs share one. `InvoicePeriods` gives each period id to one invoice, and a caller's
invoice replaces exactly one run. So an invoice that the operator creates again suppresses its run under either time, whichever release
had issued it. An edit to other dates has no corresponding run; the restore procedure cancels the job first.

**Cost.** Jobs and invoices have new fields and entries, and [0ae465f refuses such a job](../ledger/old-holder-reuses-period.md).

**Failed attempts.**

| Attempt | Result |
| --- | --- |
| No record of the used period ids | The billing and clock testers got two invoices with one webhook id |
| A run keeps its scheduled time if another run has its original one | `0 9-17 * * *`, moved by an hour, was still charged twice |
| Skip every run whose period id is in the index of invoice ids | Dropped a run that a later edit added at that time |
| Create every invoice, under another period id if necessary | Billed one period up to three times |
| Forget the original schedule when the number of times of day changes | The same run changed its period |

**What remains.** 0ae465f derives the id from the edited time. Take one export and two histories on that release: edit and then run, or run and
then edit. They send different ids, but the restored cluster gets the same export and the same `PUT`. No derivation repeats both, so only
the operator's invoice can tell them apart. The same holds for the number of runs when an edit adds or removes some.
It also holds for a caller's invoice with a moved run's id that a holder of 0ae465f creates and collects: the repeated `POST` does not say which
release had answered it. That holder refuses only ids that are in its index, and with `already_exists`, which a caller takes for success.

**Test.** `JobRestoreTest`, `JobPeriodPropertyTest` and `RestoreBillingTest`
