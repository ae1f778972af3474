# Clearing a key

## Problem

`Transaction.clear()` listed every name and wrote a tombstone for each. A review found that this pins every
leaf, reruns the scan after each 33 leaves, and keeps about 200 bytes per tombstone. A key may have 256 MiB,
which is millions of entries, so one erasure could exhaust a 512 MB heap, and its retry the next holder's.
This was calculated from the code; the old version was tested only up to 50,000 entries.

## Options

| Option | Verdict |
| --- | --- |
| Refuse to clear a large key | Erasure is a legal duty, and must work at every size that writes can reach |
| Clear in batches, driven by a timer | Not atomic: a read between two batches sees half of an organization |
| One flag in the delta that hides the tree | Chosen: constant time and size, and one write |

## Why the flag is safe with overlapping deltas

A delta has the flag only if the clear is after its `after_version`. It then holds every entry that is live
at its `last_version`, so replaying it over any older or overlapping state gives the same result. A snapshot
keeps the hidden root, since only a successful head put may drop pages. `KeyStateModelTest` mixes clears with
checkpoints in flight and takeovers, and requires that exactly the reachable pages remain.

[erasure.md](../commit/erasure.md) covers how the hidden content leaves the bucket.
