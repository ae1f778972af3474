# Erasure

## Problem

On c3e1efa, with four real replicas, I stored a marker in an invoice and 12 jobs, erased the organization, and searched
the raw bytes of every object. After 8 s, 7 to 9 objects had it (id pages and log runs), and 16 if the holder was
killed. A replay of the POST returned the invoice.

Content is in five places: the head, the tree, the results in id runs, orphan pages, and the log of every replica
that has held the key. A live replica keeps a departed key's records until a merge happens to reach them.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Results | Encrypt per key, and drop the key | A cipher on the write path, and no help for stored data |
| | Hide by version at once, and rewrite the runs that have results | Chosen. A run records its lowest version with a result, so runs of events are not read |
| Logs | Every log rewrites all obsolete records each minute | A fleet in a deploy would do so all the time, and nobody could tell when an erasure is complete |
| | Remember each key's earlier logs in its head | Unbounded, and unknown for stored keys |
| | List the members; open logs confirm, sealed ones must disappear | Chosen. One PUT and one LIST per replica, shared by concurrent erasures |
| Completion | A write | Takes a version that no client asked for |
| | A checkpoint with no new version | Chosen |
| API | `erase` beside an unchanged `clear` | The unsafe form would have stayed the default |

Only the start and the completion are stored. Each step can be repeated, so a successor starts again from the first, and
there is no state machine to recover.

The holder's last step deletes unreachable pages of any round, which nobody else may do. It is safe because it runs as
the first half of a checkpoint, so none is in flight, and because the head is read after the listing.

## What went wrong

- The answer `erased` left before the erasure was saved, since a duplicate waited only for its own version. The
  simulator's new check failed on it in the fixed seeds.
- Following the latest of several erasures would never finish for a key that is cleared every second. The holder
  finishes one version at a time.
- A paused holder can store a page or run after the completion, and no put can be conditional on another object. A fenced
  replica now collects after itself. That left the puts that land late, until
  [uploads became conditional](late-put-after-erasure.md).

## Results

The same test with S3's latencies: no object had the marker. Completion took 0.62, 0.75 and 0.77 s, and 1.0 and 1.3 s
when the holder was killed right after the answer. The allowance for large keys in the docs is calculated, not measured:
10 million ids are 153 pages, each read and written in turn at about 0.3 s.

## Found by a review of combinations

- `clearKey()` of an application removed the ledger's invoice number and erasure count, since only the ledger's own command
  wrote them back. The next invoice with the same id then had number 1 and the earlier webhook id, so a provider would
  repeat "paid" without a charge. The library now keeps both. Deriving the id from the erasure's version was the other
  option, but that version differs after a restore.
- A late completion got the message of an erased entry, and could store it again after the erasure was complete.

## Found by random seeds

In 10 of 40,000 seeds a retry got its first result after the erasure was saved. In the two that were traced, it had reached a paused replica.
Rule 7 exempted duplicates from the confirmation, since a saved result never changed. An erasure changes it, so a duplicate with a result
or a rejection is now confirmed like a read. That costs it one store round trip. A duplicate without a result, such as an event, is still answered at once.

## Uploads of a resumed holder

An acceptance run found a log run with erased content, stored by a holder that had just resumed from a pause. I had taken such puts for
ones that were already on their way, and only made the holder collect sooner. A scenario showed the larger cause: on resuming, the holder
retries every put that has timed out and starts the spills and checkpoints that are due, all before its first commit is rejected.

| Option | Verdict |
| --- | --- |
| Create each run and page empty, and fill it with `If-Match` | The store would reject a late put, but these puts would cost twice as much. [Built later](late-put-after-erasure.md) |
| Encrypt runs with a key in the root, and pages with a key in the head | Complete, but a cipher on every read and write of a one-core replica |
| Send an unconditional put only if a request that began in the last 500 ms showed the log open | Chosen (`UploadGate`). Commits keep that true from 2 writes/s on. An idle replica pays one conditional GET |

The pages of a discarded state are abandoned too, or they would pass under the replica's next log. A put remains unstoppable from that
check until its last byte has left the process, so the collection after a fence stays.
