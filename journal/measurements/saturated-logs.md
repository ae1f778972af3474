# Saturated logs with the change history

At 67b1b087, three saturated replicas had about half to three quarters of the throughput of 04821e5a in batches and through the Java client. They now have about 82% in all three cases. **The targets are missed, and so is parity.** This continues [the previous pass](write-cpu.md).

## Result

Three replicas and the emulator share 8 cores, with 30,000 Zipf keys, 1,620 request ids for each, and the store on tmpfs. The three cases ran at once on a dedicated 32-core machine, with 8 shared cores for their generators and one `--start-at`.
The builds alternated three times, with at most 33 s of warm-up and 10 s measured. All totals were exact. The new build is 280d6444 with later unrelated commits.

| Writes/s (replica µs per write) | Target | Roofline, µs | 04821e5a | New |
| --- | --- | --- | --- | --- |
| `single` | 220,000 | 25 | 102,000; 88,000; 99,000 (62 to 75) | 61,000; 81,000; 81,000 (88 to 107) |
| `batch` | 1,000,000 | 2.7 | 377,000; 345,000; 343,000 (14 to 17) | 219,000; 287,000; 302,000 (23 to 29) |
| `client` | 1,300,000 | 2.2 | 435,000; 471,000; 448,000 (7.6 to 8.5) | 303,000; 370,000; 405,000 (15 to 18) |

The host withheld 11, 86 and 70 CPU-seconds in the old build's runs, and 95, 4 and 2 in the new one's. The old build's rates were still rising. Both flatter the ratio of the medians.
`benchmarks/postgresql-batch.sh zipf 8 16` had 216,000 and 206,000 writes/s with PostgreSQL 15, on tmpfs and alone on that machine.

## Each change by itself

Single runs. The first row is from five shared cores, and the others from the dedicated machine with 100,000 keys.

| Change | Before | After |
| --- | --- | --- |
| A root is due at four times its size, and an interval object's steps stay on the store thread; not measured apart | 139,000 writes/s; 920 stored bytes and 4.4 µs in the emulator for each write | 162,000; 470 and 2.4 |
| The small inlining limits on four cores or more | 230,000 writes/s after about 20 s, with one engine; C2 needs about 50 s of CPU in each replica | After about 10 s; 20 s of CPU. The later rates are within 5% |
| Two engines in place of four on the shared cores | `batch` 236,000, `client` 406,000; 5,900 and 8,900 puts | 244,000 and 376,000; 3,700 and 5,800 puts |

A root has the records that are being spilled or archived. Each step of an interval object had returned to the saturated protocol thread, so an object took 500 ms, of which its put took 50.
The busiest log's roots then had 2 MB, and one was due after every 512 KB of batches. With the larger limit, a seal of such a log adds up to 16 MB to its root in place of 2 MB. That failover was not timed.

One engine had 266,000 writes/s in batches, so a second gains nothing there. With the Java client, one had 282,000 before the first change. The default is now one for every two cores and 2 GB of heap, mainly for the fewer puts.

## What stands in the way

The cores are now busy, at 7.0 to 7.6 of 8, so only less work helps. Shares of the replicas' samples in `batch`, from async-profiler on five shared cores:

| Work | % |
| --- | --- |
| Commands, id lookups and log records, of which change records are about 3 | 19 |
| HTTP: parsing 5.4, submitting 3.4, results 6, and refusals | 19 |
| History: compression for the commit 3.7; sorting and compression for the interval object 5.1; the archive's merge 4.1 | 13 |
| Peer messages and routing | About 13 |
| Store requests, with SHA-256 | 8 |
| Compilers; collector | 7.6; 2.2 |
| Runs | 3 |

No Java method has over 1.5%. With `--history-retention 0`, a write in a batch took 15.8 µs before these changes, when 04821e5a took 13.3. A change record has 195 bytes, and is compressed three times and decompressed once.
The next step is to sort a commit's records by partition and to reuse those blocks in the interval object and the archive. That would save up to 9% here and 13% in `client`, but every reader would have to merge several sorted runs in one section.
In `single`, sockets, polls and the HTTP codec are about 40% of the samples.

At 375 writes/s nothing changed: the default remains at about 690 µs, and [C2](../decisions/operations/one-core-compiler.md) is the only known large gain.
In a deploy of three replicas, CPU for each write was 875 µs against 709, with starts of 4.0 s against 1.8 and a write p99 of 82 ms against 152. The longer warm-up is probably a large part of it; that was not isolated.

## What failed

| Option | Result |
| --- | --- |
| No stream for a busy log | 133,000 writes/s against 139,000, and the same bytes, since the roots repeat more |
| zstd level -3 or -7 for 60 KB blocks | 420 or 315 ns for a record against 610, but 87 or 113 bytes against 67. At about 7 ns for each stored byte that gains nothing (calculated) |
| A reused zstd context | 2 to 11% of the compression at level 1, so about 0.5% of a replica |

- The guess that one overloaded engine refuses whole requests is true, but all refusals together are about 2% of the samples.
- Runs side by side first showed default inlining to be 25% faster. Those replicas started more slowly, so their measured period came after their neighbors had ended. One `--start-at` prevents that.
