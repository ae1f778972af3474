# Telling a resend from a retry

## Problem

New events were answered `duplicate` with no fault. A replica resends a forward after 1.5 s, and the Java client resends
after 3 s or a silence. The holder applies one attempt and finds the other a duplicate, and the sender took whichever answer came first.

A slow takeover alone did not show it: with head requests delayed by 0.5 to 1.2 s, batches over 3 to 1,000 organizations were all
`saved`, since the first attempt is normally answered first. A second guess, the extra hop after a join, did not show it either.
With 6,000 events of one organization, all 6,000 were `duplicate`, in three of three runs. From the source: a key's writes above 64 KB
per commit wait for a run, and join the key's queue of waiters only at the next commit, behind their own duplicates.

Reordering that queue would have fixed one case. The answer of the applied attempt can also be lost with its connection, or
be a timeout, as when the Java client's first attempt ends after 3 s.

## Options

| Option | Verdict |
| --- | --- |
| The sender waits for all of its attempts | Fails for a lost answer, and delays the result |
| The sender reports its own resend's duplicate as `saved` | Two callers with one id would both get `saved` |
| Store a submission id with the request id | Would survive a handoff, but adds 8 bytes to each 32-byte record for 35 days |
| An array of submission ids for each key | A cache miss for each write, and a sweep to trim idle keys |
| One set in the holder's memory, keyed by submission id, round and version | Chosen |

Only the last was built. The set is eight hash tables of at most 1 MiB, of which the oldest is dropped, so it has the last 688,000
writes or more. While an attempt is unanswered, the holder can save only about as many later writes as it admits, at most 200,000.
Only a lost answer can outlast the set, and the result is then `duplicate`, which is still true.

A request grows by 9 bytes. [The measurements](saved-rejections.md#cost) show no change of throughput. The same 6,000 events
are now all `saved`, and their retry is all `duplicate`.

**Superseded.** The set in memory is deleted. A tag of the submission id is now in the [id record](complete-id-records.md).
