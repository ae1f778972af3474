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
A restore sets the entry to its past value plus one range, so restoring to a version before an earlier restore makes those ids used again. Exports omit undone ids. `model/restore.pml` checks these rules.

No Spin model covers this. The simulator's `RestoreWorkload` and the acceptance test's `Restores` send all events again after restores under faults, and compare the totals.

## Collections

| Option | Assessment |
| --- | --- |
| Restore every invoice, and rely on stable webhook ids | Providers forget an id after about 24 hours, and then charge again |
| Keep every invoice | A bad deploy's invoices and voids could not be undone |
| Keep an invoice if its collection has advanced | Chosen |

A kept invoice must keep its usage billed, although the restored meters lack the events after the target. The restore bills the restored usage of its period again, and leaves the difference to its lines as unbilled usage.
That is negative for undone events: one that is sent again cancels its part, and a wrong one is credited. The invoice is inserted like a caller's, so it claims its job's run, which would otherwise bill the period under another id.

Restored jobs repeat their runs since the target. The restore pauses the organization in that case, so that the undone events can be sent before an invoice run.
