# Listings over all organizations

## Problem

One replica read every organization from the store, 16 at a time. The known figure, 650 a second, was for small imported
keys. Keys that a replica holds need about five requests in a row, and ran at 140 a second. By calculation it was worse at the
reference scale: the indexes of 400 logs take 400 MB, and the reader's cache has 64.

## Options

| Option | Verdict |
| --- | --- |
| More reads at once | Bounded by one core that also serves writes, and the cache still thrashes |
| Names only, from LIST | Includes keys at version 0, which a month-end run would then create, and says nothing of jobs |
| Flags for failed and parked work in the log indexes | The fastest, but a format change that old writers do not keep, and imported keys are in no log |
| An ordinary owner read of each key | Takes over every imported key, flushes the page caches, and omits a stuck owner's overdue jobs |
| **The preferred owner reads, without a takeover** | Built |

Only the last was measured. LIST still decides which keys exist, so no view or handoff can hide one. Each read is an owner
read or a store read, so the simulator checks it like those. A replica needs only its own log's index. Pages that a scan
loads are not cached. Whatever fails or takes 3 s falls back to the old store read on the serving replica.

A page of 1,000 would wait for its slowest read each time, so a page may have 20,000. That is a new parameter,
`scan_limit`: release 0.1.0 refuses a larger `limit` but ignores an unknown name, so a new command still works against it.

## Measurements

`benchmarks/commands.sh 10000 0.3`: three replicas, `s3-standard`, times with the start of the JVM. The new build ran
first and the old one second, not alternately, at load averages of 36 to 69 and 8 to 30.

| Command | Before | After |
| --- | --- | --- |
| `orgs`, imported keys | 27.5, 27.0, 26.9 s | 10.0, 6.5, 5.7 s |
| `jobs`, imported keys | 52.4, 52.1, 54.3 s | 10.3, 10.1, 9.6 s |
| `orgs`, held keys | 71.9, 71.8, 70.8 s | 2.0, 1.9, 2.1 s |
| `jobs`, held keys | 186, 145, 145 s | 3.0, 2.9, 2.8 s |

With 8 replicas and 60,000 small keys, `orgs` took 7.0 and 7.4 s on imported keys. On held keys under 2,000 writes/s,
`orgs` took 8.0 s and `jobs` 10.4 s. At that rate 2 million organizations take about 5 minutes; no such fleet was run.

Listings in a loop changed write p99 from 150 to 158 ms there, and from 140 to 144 ms on three one-core replicas with
15,000 keys, one run each.

## `resume --all`

Its 128 writes at a time each wait for a takeover, which now bounded it. It sends 64 for each member, up to 512. With 8
replicas, 10,000 imported organizations took 10.9 and 8.5 s, against 16.7 and 15.8 s, run alternately at a load of 33.

## The size of a page

The limit of 4 MiB was checked only before each list of 1,000 names. Over 1,000 organizations with a job of 100 KB, one listing got 429
for its size, and 30 at once ended a 512 MB replica. Each result is now rendered when it arrives, and the last organizations are dropped
until the page fits. Only as many reads are pending as fill one page at the mean size so far. The same input gives pages of 4,111,345 bytes;
of 30 listings, 12 are served and 18 get 429. A reservation in the memory budget replaces the limit of eight listings.

A page that ends inside a list needs a cursor for that position, and one more LIST yields it. A cursor that names the last organization
would save that request, but a wrong name in it would skip the rest of the bucket without an error.
