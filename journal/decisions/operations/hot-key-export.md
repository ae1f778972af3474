# Store reads of a hot key

Problem: `export` of a key at 50,000 writes/s restarted until the load ended. Such a key is checkpointed several times a
second, and each checkpoint replaces its newest run of request ids. The scan read the runs from oldest to newest, so it
reached the shortest-lived page last, seconds after the head. That page was always gone, and rule 8 restarts the read.

## Options

| Option | Result |
| --- | --- |
| Delay the deletion of pages | Not built: rule 12 uses no retention time |
| Keep the scanned version, and take its remaining ids from a newer head, filtered by version | Not built: it changes rule 8, and a newer head may have dropped expired ids |
| Read the runs newest first | Kept. A run lives for a time proportional to its size, and is now reached after a time proportional to its size |
| After a restart, load the tree and the newest 4 MiB of ids in parallel before the visitor starts, and keep across passes the pages that the new head still references | Kept. Without it, a visitor that needs longer for the entries than one checkpoint interval usually loses the newest run |

Every pass is still a whole read by rule 8, of one version. Only a restarted scan preloads, within a sixteenth of the heap per
event loop, so an export of idle keys uses the same memory and requests as before.

## Figures

One replica, the emulator with `s3-standard` latencies, `bench --interface client --hot-key-rate 50000 --duplicates 0`, and the
export, all on 4 cores of a shared machine. The two builds of each pair alternated during one load. Times include the JVM's start,
and grow with the ids, from 1.3 to 8.7 million.

| Hot key | Build | Export times in s |
| --- | --- | --- |
| Small, among 20 keys | `7fee4aa` | None of four finished in 40 |
| | Both changes | 4.4, 8.1, 12.8, 16.0; three needed no restart, and so no preload |
| 20 MB, alone | Newest run first only | 15.4, 11.7, 27.2, 23.9, 26.6 |
| | Both changes | 8.9, 8.4, 9.7, 12.8, 14.8; one or two restarts each |

In the simulator, with a visitor that takes 2 s for each batch, the order alone fails after 20 passes, and the preload finishes in the second.

## Wrong guess, and what remains

- The first guess was that the head's recheck never succeeds. It succeeds often enough: `get` took under 1.5 s all along.
- A lost page counts as damage when it is reported twice. With 64 parallel loads, the last failure is a random one, so a key that
  has lost many pages could have used up its passes and stopped the export. A load now reports the failure with the lowest name.
- A key whose checkpoints rewrite more leaves than can be loaded in one checkpoint interval, or leaves beyond the preload limit,
  still restarts, and fails after 20 passes. The benchmark's hot key rewrites few leaves; that case was not measured.
  Since [the spool](../../bugs/fixed/operations/large-busy-key-export.md), a key of 60 MB whose scattered overwrites saturated its checkpoints exported in 6 to 9 s, in three of three runs
  with `s3-standard` latencies. Each run met at most one checkpoint, so the failure was not reproduced.
