# The memory of exports, imports and fsck

## Problem

A scan read 1,024 entries at a time, whatever their size, and an export ran 256 scans. With 512 MB, an export of 40 organizations of 20 MB ended in
`OutOfMemoryError`. An import held an organization's JSON, its entries, and about 200 bytes for each request id.

## Decisions

| Part | Decision | Rejected |
| --- | --- | --- |
| Size of a batch | Halved while its pinned and missed pages exceed 4 MiB, before they load | A byte limit in each of the scan methods between the reader and the tree |
| Concurrent scans | Each reserves its working set once, estimated from the head | Reserving for each batch: a scan's readahead and its visitor's buffer outlive the batch |
| Concurrent imports | Reserve three times the expected size, then resize to the content | Growing while the function runs: two large keys would wait for each other |
| The lines of an import | Read again from the file, one at a time | |
| The ids of an import | An external merge sort, which also gives the timestamp order that a restore needs | Packed records in the heap: 1 GB for 30 million ids |
| fsck | Reserves each key's concurrent pages. It also reserved each partition's names, in a separate budget, until [they streamed](fleet-scans.md) | One budget: the listings could take all that their own keys wait for |

## Figures

40 organizations of 20 MB, with values of 1 KB, 40 KB, 1 MB or 7 MB, on `s3-standard`. One run each, on a busy machine.

| Command | Before | After, 512 MB | After, 192 MB |
| --- | --- | --- | --- |
| `export` | `OutOfMemoryError` with 512 MB | 16 s | 25 s |
| `import` | `OutOfMemoryError` with 192 MB | 86 s | 89 s |
| `fsck` | Passed with both | 19 s | 20 s |

## Still not bounded

- The entries of one imported key, at most 256 MiB, are in the heap together, since its function may read them back.
- fsck keeps the name of every key that a log lists.
- A scan loads its key's head and logged writes before it reserves.
