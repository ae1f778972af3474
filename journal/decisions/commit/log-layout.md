# The log is written from memory

## Problem

The plan had per-write records, and runs merged by reading older runs back. Two budgets argued against
it before any code ran. At $0.40 per million writes a replica at 375 writes/s may send 30 PUTs a second,
of which the root takes 21. And a key moved by a crash may cost 5 GETs, so few runs may hold it.

## Options

| Option | Calculated for a 40 MB log | Verdict |
| --- | --- | --- |
| Tiered merges, fan-out 8, from the store | 14 runs on average, 7.5 of them with a given key | Over the GET budget |
| Leveled merges from the store | 5 runs, but a GET and a second PUT for most spills | Over the PUT budget |
| Keep every run's bytes in memory | No GETs; the log is in the heap twice | Doubles the heap |
| Encode runs from the keys' states | No GETs, one PUT per spill, no second copy | Chosen |

The state has to keep the writes since its checkpoint anyway. With each entry tagged by version, "the
writes after version v" can be encoded at any time, and a run needs to remember only v for each key.

## Consequences

- A record is the merged effect of a version range, not one write. 2,500 writes to a hot key in one
  commit are one mutation and 2,500 request ids. The model in `model/` already treats a log as a version
  range, so it needed no change. The command name and per-write mutations are not stored.
- The state has only its current values, so a run contains writes that are not saved yet. This looked
  fatal at first. It is safe because a run is invisible until a root references it, and that root is a
  commit of this log like any other. Records therefore overlap, and replay skips what it has.
- Large values needed no mechanism of their own. The plan uploaded a page before the command ran, which
  fails when a rerun produces another value. Instead, a key with more than 64 KB in one commit is left
  out of the root and saved by the next spill. The same path takes a 20 MB transaction.
- A takeover puts the whole carried state in the head's buffer, whatever its size, so it is always one
  PUT. The 512 KB checkpoint threshold bounds that size.

## Wrong guess

The first run index was a list of protobuf entries parsed into a map: about 150 bytes of heap for each,
or 270 MB for the 133 logs that a survivor sees when a third of the fleet dies (calculated). It became
one packed column per field, searched by key hash.

## Rejections after an unresolved attempt

A resent write can be rejected by a condition while its first attempt is still on its way, and that
attempt can later succeed on a changed state. Saving the rejection under the request id would settle it,
but would spend a version on a write that changes nothing. Each hop counts its unresolved attempts
instead, and turns such a rejection into `unknown`. Only `id_conflict` is passed on, being permanent.
