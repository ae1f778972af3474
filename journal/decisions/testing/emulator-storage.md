# Emulator storage: own segments, not RocksDB

## Problem

The emulator must take 20,000 conditional puts/s of 16 KB on 8 cores with an fsync before each answer,
and its CPU counts in the throughput benchmarks. Most bytes are roots, which are overwritten within
milliseconds. Beside them are up to millions of long-lived objects of 100 B to 20 MB, on disks of 8 GiB.

All figures come from 8 pinned cores of a 32-core machine that other builds and tests used at the same
time (load average 6 to 23). The same benchmark gave 30,600 puts/s at load 6 and 21,400 at load 23.

## Options

A throwaway program wrote synced batches of 128 values of 16 KiB to 20,000 random keys, with no HTTP and
no MD5. Three alternating runs of 6 s after a 3 s warm-up; RocksDB 11.8.1 without compression, with 4
background threads and otherwise untuned.

| Storage | Puts/s | CPU per put | Disk bytes per value byte |
| --- | --- | --- | --- |
| Append-only segments, in-memory index | 32,900, 32,400, 33,200 | 26, 28, 27 µs | 1.2 |
| RocksDB | 14,000, 15,500, 16,200 | 131, 107, 99 µs | 3.0 |
| RocksDB with blob files | 16,500, 16,900, 15,200 | 93, 87, 93 µs | 2.0 |

RocksDB writes each value to its log and again at a flush. A segment is both, and a segment of dead roots
is deleted without being read. I wrote the segments first on that argument and measured afterwards.
A file per object was not built: it needs a file sync and a directory sync for each put.

## Decisions

- **Index files outlive their segments** until a snapshot replaces them. The usual alternative copies a
  delete marker forward while an older segment may hold the object. With preloaded objects that never
  change, old segments stay forever and so would the markers.
- **The audit trail is derived from the segments.** Each record has its audit flags, so the trail needs no
  fsync of its own on the commit path and cannot disagree with the data after a crash.
- **A hash map for lookups and a skip list of names for LIST.** An overwrite never touches the skip list.
- **MD5 stays.** It is the largest single cost, but S3's ETag for a plain put is the MD5, and a client may check it.

## Where the CPU goes

Per-thread times of one run, per 16 KiB put: HTTP threads about 38 µs in user mode, of which MD5 is 26
(measured alone; `openssl speed` gives 28), and 23 µs in the kernel; the commit thread 4 µs in user mode
and 19 in the kernel. O_DIRECT might save part of the last figure, but every read of a fresh object would
then go to the disk. It was not tried.

## What failed

- With 1.2 GB live on a 2 GiB tmpfs, clients wrote faster than compaction freed space, and got 507. I had
  assumed that compaction would keep up. Puts now wait while space is low: the same run completes at 16,000
  puts/s with a peak of 1,671 MiB.
- The first signature check used the path as sent, and rejected the SDK's put of one of the test's unusual
  names. Verifying against the decoded and re-encoded path fixed it.
- A relocation in the same batch as a failed `If-Match` turned its 412 into a 409. Found by reading.

## Checks

The kill test passed 20 kills in a row (`-DkillCount=20`). Each of five mutants failed a test: no flush and
sync before the answer, a relocation that ignores a newer version, deletes ignored in recovery, no audit
rebuild, and `If-Match` always true. `kill -9` keeps the page cache, so no test proves the fsync itself;
`strace` showed the order write, `fdatasync`, response. Power loss is simulated only by truncating and
zeroing the ends of files.
