# Paged state: head buffer, page size and cache

Problem: neither a write nor a takeover may cost more for a 20 MB key than for a 50 KB key, most
checkpoints must not write pages, and 5,000 keys must fit a 512 MB heap.

All figures are from `StateBenchmark` on a shared 32-core machine at a load of 20 to 48. Counts and sizes
are deterministic; times are not.

## Head buffer: 16 KiB

`fleet 200 48 BYTES 65536`: keys of 100 KB with four meters, 135 writes per checkpoint, 48 hours. The cost
column is the page PUTs at $5 per million; the head PUT adds $0.037 in every row.

| Buffer | Page PUTs per checkpoint | Cost per million writes | Mean head |
| --- | --- | --- | --- |
| 8 KiB | 0.585 | $0.022 | 4.3 KB |
| 16 KiB | 0.333 | $0.012 | 9.2 KB |
| 32 KiB | 0.185 | $0.007 | 18.8 KB |
| 64 KiB | 0.073 | $0.003 | 35.6 KB |

I started with 32 KiB. It saves $0.005 of a $0.40 budget, and doubles what every takeover transfers and
what every key keeps in the heap. 16 KiB gave 86 MB of state for 5,000 keys. The 64 KiB row is too low,
since 48 hours hold only a few of its flushes.

Ids and entries flush separately, each when it exceeds half of the buffer. A flush of ids is one PUT and
leaves the counters in the head.

## Page size: 64 KiB

A bulk build of 500-byte entries:

| Page | 50 KB key: PUTs | 20 MB key: PUTs, head, serial GETs per read | 250 MB key: head, serial GETs | Page PUTs per checkpoint |
| --- | --- | --- | --- | --- |
| 16 KiB | 4 | 1,404, 0.2 KB, 2 | 2.6 KB, 2 | 0.344 |
| 64 KiB | 1 | 337, 11.6 KB, 1 | 0.2 KB, 2 | 0.333 |
| 256 KiB | 1 | 85, 3.0 KB, 1 | 36.6 KB, 1 | 0.323 |

The root is in the head, so 64 KiB is the smallest of these at which a 20 MB key needs as few serial GETs
as a 50 KB key. 256 KiB saves almost nothing in steady state, and a cold read would load and cache up to
four times the bytes.

Known weakness: updates scattered over a large key rewrite one leaf each. Packing several leaves into one
object would cut those PUTs, but a page could then be deleted only by reference counting. The ledger
appends, so I did not build it.

## Buffer representation

A map entry with its objects takes about 200 bytes of heap for a 40-byte item. The ledger adds an entry
per meter and quarter hour, so by calculation full buffers on 5,000 keys would have taken about 200 MB.
Only the changes after the base version are therefore objects, in a tree map and a list ordered by
version. A checkpoint packs the rest into one sorted byte array, which is also what the head stores.

## Cache

Caffeine's admission uses its own random source and threads, which would break replay by seed. The cache
is two FIFO segments instead, and only filters and repeated point reads enter the protected one.

The first default was a quarter of the heap. The reference load keeps 36 hours of filters on average,
which is 113 MB by calculation, and fills the protected segment of a 128 MB cache, so it is now a third. With
170 MiB, 0.03% of the writes of 54 hours waited for a page, cold starts included, the same as with 192.

## CPU per write

The budget was 1.5 us. One warm key meets it; many keys do not. Over 5,000 keys a write takes 5.0 to
5.5 us, and the profile is flat: samples sit on the first access to each object, as expected of CPU cache
misses. The benchmark visits keys in turn, so none is still in a CPU cache.

The first lookup path visited all 36 runs and reached each filter through protobuf lists and an LRU map.
`RecentIdRuns` flattens the recent runs into arrays of cache handles. Alternating runs, in ns per write:

| Workload | Before | After | After, with transparent huge pages |
| --- | --- | --- | --- |
| One key, 35 days of runs | 1,174, 1,211, 1,226 | 770, 1,072, 1,036 | 981, 955, 1,001 |
| One key, 5 million ids | 2,701, 3,471, 3,719 | 2,481, 2,673, 2,789 | 2,899, 2,734, 3,005 |
| 200 keys, 60 hours | 2,399, 3,877, 3,448 | 2,745, 3,361, 3,999 | 2,726, 2,946, 2,902 |

It gains 10 to 35% on the first row and 8 to 25% on the second. I expected the most from the third, where
no gain shows above the noise; single runs with 5,000 keys (4,962 and 5,468) and 30 million ids (4,996 and
5,020) show none either. Huge pages gave no consistent gain. Repeat this on an idle machine.

## Tests of the tests

Five mutants were each caught: a value page that is not dropped, collection of the head's own round, a
collection walk that skips leaves with one value page, replay that adds overlapping ids twice, and a lookup
that skips older runs. The model test passed 3,000 seeds once, and the decoder fuzz test 120,000 inputs.
