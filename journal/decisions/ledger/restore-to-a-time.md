# Restoring chosen organizations on a live fleet

Status: current ([docs/past-reads.md](../../../docs/past-reads.md#restore)).

## Problem

Fifty organizations that a bad deploy had corrupted could not be restored: an import refuses existing keys, and a replayed event was a duplicate of the write that had to be undone.

## One ordinary write

The command computes the difference to the [past state](../state/past-reads.md), and submits it as the input of one write. That write has the usual fencing, change record and replication, and can itself be undone.
It applies only to the version that the plan was computed from.

| Option for a key that keeps getting writes | Assessment |
| --- | --- |
| Retry until the version matches | Never ends on a busy key |
| Merge the plan with the later writes | Needs a merge rule for every kind of entry, and the result is no past state |
| A stored lock, set by a first write | A lookup in every write, and a crash of the command leaves the key locked |
| A hold in the holder's memory after a stale plan | Chosen. Only progress depends on it, and other writes pay one test of an empty map |

With 440 writes a second on a key with 10 million undone writes, the hold refused writes for 0.49 s. The second plan scans only the writes since the first.

## Undone request ids

Deleting the undone ids would rewrite up to 35 days of id pages. Instead, one reserved entry has the undone ranges of versions, and a lookup skips records in them. Only a lookup that has found its id reads the entry.
The filter must be inside the lookup: after an event is sent again with corrected content, its original matches the undone record best, and would be applied as new.
A restore sets the entry to its past value plus one range, so restoring to a version before an earlier restore makes those ids used again. Exports have the ranges and the undone ids. `model/restore.pml` checks these rules.

A record still answers its own submission, and a [rejection is never undone](../../bugs/fixed/commit/rejected-debit-applies-after-restore.md). The simulator's `RestoreWorkload` and the acceptance test's `Restores` send all events again after restores under faults, and compare the totals.

## Collections

| Option | Assessment |
| --- | --- |
| Restore every invoice, and rely on stable webhook ids | Providers forget an id after about 24 hours, and then charge again |
| Keep every invoice | A bad deploy's invoices and voids could not be undone |
| Refuse a restore across a collection | Withdraws the main case: most restores span a billing run |
| Keep an invoice if its collection has advanced, or it was paid | Chosen |

A kept invoice must keep its usage billed, although the restored meters lack the events after the target. The restore repeats the invoices and voids in their order, bills the restored usage that was on a kept one again, and leaves the difference to its lines as unbilled usage.
That is negative for undone events: one that is sent again cancels its part, and a wrong one is credited. The invoice is inserted like a caller's, so it claims its job's run, which would otherwise bill the period under another id.

Restored jobs repeat their runs since the target. The restore pauses the organization in that case, so that the undone events can be sent before an invoice run.

### Voids

Nothing records which invoice replaces a voided one, and reopening the voided one can charge twice.

| Option for a void across a charge | Assessment |
| --- | --- |
| Keep it if it precedes a kept invoice | The returned usage went on an earlier invoice when the caller repeated its writes |
| The same, unless only removed invoices had taken its usage | A tester [broke it in four ways](../../bugs/fixed/ledger/restore-guesses-replaced-invoice.md) |
| Refuse the restore | One corrected invoice would block it |
| Keep all invoices after any charge | The simplest rule, but one payment would keep a bad deploy's invoices |
| Keep all invoices if there is a charge and a void | Chosen. No invoice reopens, and the returned usage stays on the invoice that took it. The operator voids the wrong ones |

Undoing an earlier restore can bring back a removed invoice, which has the same risk. Across a charge, that is refused: the state before that invoice is still a valid target.

A late event of a kept invoice [stays out of a removed one](../../bugs/fixed/ledger/resent-late-event-changes-invoice.md), in any order of the repeated writes: the restore stores the undone moves, which are [replayed for each repeated event](../../bugs/fixed/ledger/resent-usage-without-version.md).

## Undone job edits

| Option for a kept invoice whose run the restored job lacks | Assessment |
| --- | --- |
| Move its claim as in an edit back | Covers `run_at`, but new dates move no run, and the job may be absent |
| An uncertain claim on the next run | That run may precede the edit. A repeated edit adds the invoice's own run again, which needs the claim too |
| One confirmation for each such invoice | After a second restore, a run that needs none can use it up |
| Confirm each run that a kept invoice may replace, up to the first one after the restore | Built, and widened three times. Testers found [eleven double charges](../../bugs/fixed/ledger/restore-misses-replaced-run.md), and a cancelled job that was paid for a quarter still charged its second run |
| The same for every changed job, whatever invoices exist | Covers a pending replacement, but not the second run |
| A `PUT` outside the pause confirms the job | A tool that puts all jobs periodically would confirm it |
| No run of a changed job takes effect until a caller confirms that run or the job | Chosen |

A job is *changed* if the restore undoes a caller's write that determines its runs: a creation, an edit, a cancellation, or the creation or void of an invoice that names one of its runs and is removed.
Compare the organization with itself just before the restore. An unchanged job has the same schedule, action and claims, so it repeats only runs whose uncharged invoices were removed, and has the same later runs.
A changed job charges nothing by itself. The mark is an empty entry that only `retry?confirm_not_charged=true` removes, so the argument holds for any sequence of restores and repeated writes.

The rule reads no other invoice or job, has no end time, and covers `event` jobs. To tell a run's own invoice from a caller's, the invoice records its issuer; one from below level 4 counts as a caller's.
The cost is one request for each changed job, also if all its edits are repeated. Before, it was one invoice for each due run. `ReplacedJobTwinTest` checks the rule.
My first version also dropped `RepeatedEdits` for these jobs. `RestoreTwinTest` showed that a one-time job whose two edits were repeated late then billed three runs once it was confirmed, so a due run that a repeated edit lacks still needs its own confirmation.

`RestoreTwinTest` compares restored organizations with twins that had no restore. Without these changes, 63 of its 90 pairs with a caller's invoices differed, and 10 of 90 with jobs. With them, 1,500 other seeds with a caller's invoices passed. One of 700 with jobs
differed, because an edit before the first run had added a period to the twin, as specified; the test now moves only jobs that have run.
With the present rule for voids, the test voids any invoice, which it had avoided for a collected one.

## Feature level

Every restore needs level 4, and `org.restore` has version 2. A gate only for the job records [left two faults](../../bugs/fixed/ledger/restore-in-mixed-fleet.md) with 0.3.0.
The cost is that no restore is possible between the deploy of 0.4.0 and `migrate`, which ends the option of a rollback.
