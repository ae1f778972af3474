# Every duplicate read a leaf of its key

**Found by** a developer, a model, who traced the page misses of a benchmark with full-size keys.

**How it showed.** Three one-core replicas with 12,000 keys made 1,449 page GETs for 80,000 usage events, of which 1% were duplicates. The duplicates caused 51% of them, reads of the usage 48%, and new events 0.3%.
Each such page has about 45 KB. Under overload most attempts are retries, so the reads grow just when the cache shrinks. A write that is resent after a handoff also waited for one.

**Cause.** A restore's undone versions are an entry, which a duplicate must look up. Almost no key has it, and only the first leaf could show its absence.

**Fix.** A snapshot states that its tree lacks the entry (`tree_lacks_undone_ranges`, feature level 4). The flag describes only the root beside it, so the buffer and the log need no rule, and a release that writes another root drops it.
A tree of an earlier release needs one read, and its next checkpoint has the flag.

| Other option | Why not |
| --- | --- |
| Remember the absence only in memory | The first duplicate after each handoff would still wait for the store |
| Keep a tombstone in the head's buffer | The rules for emptied trees and vacant keys count tombstones |

**Tests.** `UndoneRangesLookupTest`. Its first two cases fail without the fix, and the third compares the lookup with a model through checkpoints, clears and reopened states.
