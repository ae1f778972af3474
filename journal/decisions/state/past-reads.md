# Reads of the past and the change feed

Status: current ([docs/past-reads.md](../../../docs/past-reads.md)). [change-history](change-history.md) has the records and their archive.

## Problem

An invoice line had no events behind it, there was no usage graph, and finding 200 unpaid invoices took 2,002 requests. The archive had the data, but no API read it.
The reads had to add nothing to the path of an event, use bounded memory, and never return a part of an answer.

## Past states

A past state is the current one, with the old value from the first later record of each changed entry (`PastValues`, `PastOverlay`). Any query runs on it unchanged.

| Option | Why not, or why |
| --- | --- |
| Replay from the first record | Needs version 1, which expires after 35 days |
| Keep old checkpoints | Pages are deleted when they are replaced, and erasure relies on that |
| Undo from the current state | Chosen. It needs only the records after the point, and recent points are the usual ones |

The cost is a scan of all later records, since no index says which of them changed an entry. A cache keeps the old values for 30 s, so the next page of a listing took 0.06 s after a scan of 10 million records.
If the old values exceed the memory limit, the query first runs to show which ranges it reads, and the next scan collects only those.

A record lacks the old value if its command did not read the entry and the page was not cached. The reader then asks the caller's `AbsenceRule`, and next searches the earlier records.
The ledger's rule covers new invoices and day entries. For `put` and `delete` there is no such rule, and a bad deploy that overwrites old entries is the case that a restore is for. So transactions now load
the leaves of their first 256 replaced entries, and up to 8 large values. On an organization with 20 MB after a restart, the median of 50 scattered puts was 51 ms against 47 ms without that, in one run each.
I did not verify that those leaves were uncached; one that is costs a GET.

## A caller's own writes

The archive is about 5 s behind, and a past state needs all records up to the loaded version. Waiting for the closed time would add those seconds to every read of a busy key.
The root and the segments that `StoredKeyLoader` has just read contain the unarchived records, so `KeyStream` takes them from there, with the interval objects of that log only (`LogTail`).
The chain of versions and times proves that the result is complete, without the closed time. After a takeover the chain can have a gap, and the read falls back to the closed records of all logs.

## Usage over time

| Option | Result |
| --- | --- |
| Sums for each hour, written with each event | Work on the write path. Not built |
| A scan of the events | 11 s for 10 million |
| The unbilled sums of each quarter hour, which the state has | 0.07 s, but only if no invoice ends after `from` |

The reader uses the state when that suffices, as for the current billing period, and scans otherwise.

## The events behind an invoice

Timestamps do not suffice: a late event goes on a later invoice, a quarter hour can be deferred, and a voided line moves as one sum. Each creation, void and restore therefore stores a `UsageMove`, and `LineSources` repeats the moves that overlap the lines.
Without a time filter, the last page verifies that the events add up to the lines.

| Where the facts are | Assessment |
| --- | --- |
| Inferred from the creation's change record | [Wrong in three cases](../../bugs/fixed/ledger/invoice-lists-wrong-events.md). It remains for invoices from below feature level 4, and refuses the ambiguous ones |
| In the invoice | A kept invoice has the facts of its undone past, and a replacement could exceed the size limit |
| An origin in each returned sum | A new binary format, and no place for a restore's ranges |
| One entry for each move | Chosen. A restore removes exactly the undone ones. It costs about 50 bytes for each invoice and void, and nothing for an event |

## The feed

A cursor has a position in each of the 16 partitions. One listing of the interval objects serves all of them; `ArchiveReader.readPartition` would have made 48 listings for a poll.
Exported lines have the same members throughout, and the callers' own JSON as strings, so that a sample gives DuckDB the schema. DuckDB 1.5.6 read three consecutive exports with 100,142 changes, each once,
and found the 8 unpaid invoices among 50 after payments, voids, an erasure and a restore.

## Measurements

One replica, the emulator with `s3-standard` latency and the client shared three cores. The large organization had 10 million events with random ids and two properties. Times are in seconds.

| Call | 100 events | 10 million |
| --- | --- | --- |
| Current usage | 0.03 | 0.03 to 0.05 |
| Usage 10 versions ago | 0.17 to 0.34 | 0.56 to 0.80 |
| Usage at one of the first versions | 0.20 | 9.9 to 13.8 |
| A page of changes; of events; of an invoice's events | 0.10 to 0.19; 0.15 to 0.17; 0.49 to 0.53 | 0.16 to 0.25; 0.28 to 0.31; 0.36 to 0.71 |
| Usage by day, unbilled; billed | 0.07; 0.37 | 0.07; 11.3 |
| `restore`, with the start of its JVM | 2.3 | 21.6, beside 440 writes a second |

A page of 1,000 changes of the feed took 0.52 to 0.58 s. An export wrote 1.3 million changes in 15 s.

| Change | The full scan |
| --- | --- |
| First version: a merge of 32 runs that shared 2 MB of read-ahead | 196 s |
| Runs in sequence, with a growing window of up to 4 MB of parallel ranges (`RangePrefetcher`) | 12.1 to 21.4 s |
| No mapping of records without references | 9.9 to 13.8 s |

I had guessed that decoding would dominate. But one key's runs do not overlap in time, so the merge drained one run at a time, with one small GET in flight.
The scan now makes 3,000 GETs, and its thread is about 70% busy, mostly in protobuf and zstd. A reader of the packed bytes might halve it; only an index of entry names in the archive would remove it.

During such a scan, 440 single writes a second had a p99 of 86 and 81 ms, against 122 and 81 ms without it. On a replica with one core, a scan competes with the writes for that core, which I did not measure.
