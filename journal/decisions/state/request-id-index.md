# Request-id index: filters, merges and the age clock

Problem: a new id must cost no store read, for a key with 135 ids per checkpoint and for one with 30
million, and no clock jump may shorten a window.

## Filter

A key at 50,000 writes/s has up to 15 runs, and each false match is a GET. The alternatives are
calculated; only the last row was built.

| Filter | Bits per id | False matches per run | GETs/s on that key with 10 runs | Notes |
| --- | --- | --- | --- | --- |
| Bloom | 16 | 4.6e-4 | 230 | Needs a separate block index |
| 16-bit fingerprints in buckets of 16 | 18 | 2.4e-4 | 120 | My first design |
| Binary fuse, 16 bits | 18 or more | 1.5e-5 | 8 | Needs a block index, and a peeling pass to build |
| 16-bit fingerprints, one unary-coded bucket per id | 18.5 | 1.5e-5 | 8 | One pass over sorted ids; a match gives the record's index |

Measured with `StateBenchmark hot 30000000`: 0.012% of new ids read a block, which is 6 GETs/s. The run
fits a 256 MB heap with 100 MB live. Ids are ordered by a mix of the fingerprint rather than the
fingerprint itself, so the buckets stay uniform for sequential ids too.

## Runs

Adding a run at each flush would leave an average key with 12 filters to load after a takeover. Instead a
flush rewrites the newest run while it is small, which is still one PUT. A run is closed after 24 hours of
arrivals, so such a key has two recent filters and about 36 runs in its head. Closing after 12 hours would
need a sixth less filter memory, but a third GET and twice the references.

Larger runs are merged four to eight at a time, when none is above 40% of the total. A checkpoint only
publishes finished merges, so a merge of 1 GB delays nothing. With 30 million ids and a checkpoint every
512 KB: at most 15 runs, 4,408 page PUTs, 6.4 GB written for 0.96 GB of records, and 0.5 us of CPU per id.
With a checkpoint every 2 MB it was 13 runs and 2,596 PUTs.

Background tasks took 3.6 ms of CPU at p99 on a shared machine, and the longest took 52 ms. I did not
find the cause of that one; the first merge runs before the JIT compiler has seen it.

A limit remains: the filters of 24 to 48 hours must fit the cache. A key that sustains 1,000 writes/s all
day needs 200 MB or more.

## Time

Expiry by wall time fails when a clock jumps forward: a checkpoint would drop ids that are minutes old. A
key therefore has an age that only monotonic clocks advance. Each delta carries it, since a key that moves
more often than it checkpoints would otherwise never age. The gap between a key's last write and its next
takeover is not counted. Crediting it from wall clocks would let repeated jumps add up; omitting it only
keeps ids longer on keys that have few.

Ids with a timestamp are dropped only when both the age and the wall clock say so. With the wall clock
alone, a jump would raise the floor and turn duplicates into refusals for good.

Two rules conflict at the edge: an id is matched for 24 hours, and a timestamp older than 35 days is
refused. A write accepted at 34.99 days and resent a minute later would be reported as not applied. One bit
per record marks such late ids, which stay duplicates for one more day. Every other id is refused as soon
as its timestamp leaves the window.

The age was later replaced by two wall clocks: see `journal/decisions/state/id-expiry.md`.
