# CPU for batched writes in 0.4.0

The target was 90,000 batched writes for each CPU-second of the replicas and the emulator, with the history on. This continues [saturated logs](saturated-logs.md).

## Method

On the shared machine, one build varied from 37,000 to 62,000 between minutes. A **pair** therefore runs two clusters at once on the same four cores, with one `--start-at`: two replicas and an emulator each, 20,000 Zipf keys, 10,000 outstanding writes, about 50 s of warm-up and 20 s measured.
A pair does not resolve less than about 4%. Profiles are from one such cluster with 30,000 outstanding writes, and microbenchmarks ran both builds at once on one core.

## Where the time went at c0f3bc44

| Work | % of the replicas' samples |
| --- | --- |
| Routing, commands, log records and answers | 30 |
| History: the ingest 12, interval objects 4.7, compression for the commit 3.6, records 2 | 22 |
| HTTP: parsing 4.4, submitting 3, results 5.4, refusals about 4 | 17 |
| Compilers; collector | 10; 4 |
| Store requests, of which SHA-256 is 2 | 8 |
| Peer messages | 5 |

The emulator adds a ninth. The earlier profile from contended cores had blamed wake-ups and short stream intervals for half of the added CPU. Here all system calls together are 6%, and a longer interval gained nothing.

## Each change by itself

| Change | Gain |
| --- | --- |
| An ingest may keep up to 48 MB decompressed, if that is within a 24th of the work limit. It had decompressed each block about four times | Decompression fell from 5.6% to 2.2% of the samples. It does not apply to a heap of 512 MB |
| Within 250 ms of the last interval object, a log waits for 2 MB in place of 512 KB | The store's requests fell by 28%, and its cost from $0.016 to $0.014 for each million writes. With the row above, 57,800 to 62,400 in a pair |
| One JSON generator for the properties of a batch, and no regular expression for a number that is normal | Parsing an event with nine properties: 2.97 to 2.17 µs, or 6.2 to 4.6 with C1. With one of 8 KB: 28 to 21 µs |
| Fewer divisions and field loads in `JsonWriter` | A result takes 188 ns against 208, or 440 against 523 with C1 |
| Buffers of the right size for records and blocks, one output array for each compressing thread, one clock read and one stream fewer | About 2% by the profile. **A pair did not show it**: 48,100 before and 46,500 after, with the two rows above |
| [A duplicate reads no leaf](../bugs/fixed/state/duplicates-read-a-leaf.md) | With full-size keys and 1% duplicates, 680 page GETs for 80,000 events against 1,449. The rest are for reads of the usage |

## What failed

| Option | Result |
| --- | --- |
| Ticks of 36 ms for a stream above 12,000 writes/s | In pairs, 57,900 against 58,200, and on `s3-standard` 32,000 against 31,500. It saves 9 to 19% of the bytes for each write, and adds 15 ms |
| zstd level -2 for real blocks | 29% less time, but 24% more bytes, which cost the same again |
| Other match lengths and hash sizes, or a reused context | Within 7%, or more bytes |
| Higher levels for the batches of a stream at 375 writes/s | Level 9 saves 1% of their bytes, and level 13 4% for 13 times the CPU |
| The JVM's default inlining | 27,300 against 41,900 in a pair, even after 90 s |

One engine in place of two had 43,300 against 38,400 in a pair. Those replicas see four cores and get one, so the default stays.
