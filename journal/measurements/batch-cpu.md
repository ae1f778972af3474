# CPU for batched writes in 0.4.0

The target was 90,000 batched writes for each CPU-second of the replicas and the emulator, with the history on. **It was missed**: the gain is about 9%. This continues [saturated logs](saturated-logs.md).

## Result

`WARM_UP=30s benchmarks/throughput.sh CASE --request-ids 400`, with both cases at once on a dedicated 32-core machine. The builds alternated, and all totals were exact.
79652e24 also has the new store client and other unrelated commits. That machine was slower than the one on which 0.3.0 had 50,000 to 55,000.

| Thousand writes for each server CPU-second (and a second) | c0f3bc44 | 79652e24 |
| --- | --- | --- |
| `batch` | 36.4; 39.9; 41.7 (285; 317; 330) | 43.5; 41.5; 47.5 (343; 323; 372) |
| `client` | 51.7; 56.5; 59.8 (376; 436; 465) | 59.6; 58.4; 69.1 (456; 457; 538) |

The ranges touch. One pair each, as described below, had 45,300 and 48,400 for batches, and 20,800 and 21,900 for single events. With only the changes of this page, the Java client had 69,700 and 76,000, and batches with 400 bytes of properties 27,300 and 27,600.

Three pairs had three replicas each on `s3-standard`, at 375 single writes/s with 100 bytes of properties. Each core had one replica of each build. Every run also had over 6,000 head GETs, which were not traced.

| At 375 writes/s | c0f3bc44 | 79652e24 |
| --- | --- | --- |
| Replica µs for each write; the target is 354 | 889; 849; 909 | 809; 792; 809 |
| Write p99, ms | 133; 133; 145 | 135; 119; 114 |
| $ for each million writes | 0.365; 0.354; 0.401 | 0.366; 0.357; 0.349 |

**A loss of 11 to 12% between 0.3.0 and c0f3bc44 was not confirmed.** Three pairs, two of them with 20,000 outstanding writes, had 45,300, 49,200 and 50,500 for 0.3.0, and 50,400, 49,300 and 47,700 for c0f3bc44.
Four alternating runs had 50,000, 51,600, 54,200 and 81,800 against 54,300, 49,100, 51,800 and 72,000.

## Method

On the shared machine, one build varied from 37,000 to 62,000 between minutes. A **pair** therefore runs two clusters at once on the same four cores, with one `--start-at`: two replicas and an emulator each, 20,000 Zipf keys, 10,000 outstanding writes, about 50 s of warm-up and 20 s measured.
Pairs of similar builds differed by 0 to 11%, so one pair is weak evidence. Profiles are from one such cluster with 30,000 outstanding writes, and microbenchmarks ran both builds at once on one core.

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
| Within 250 ms of the last interval object, a log waits for 2 MB in place of 512 KB | The store's requests fell by a third, and its cost from $0.016 to $0.014 for each million writes. With the row above, 57,800 to 62,400 in a pair |
| One JSON generator for the properties of a batch, and no regular expression for a number that is normal | Parsing an event with nine properties: 2.97 to 2.17 µs, or 6.2 to 4.6 with C1. With one of 8 KB: 28 to 21 µs |
| Fewer divisions and field loads in `JsonWriter` | A result takes 188 ns against 208, or 440 against 523 with C1 |
| Buffers of the right size for records and blocks, one output array for each compressing thread, one clock read and one stream fewer | About 2% by the profile. **A pair did not show it**: 48,100 before and 46,500 after, with the two rows above |
| [A duplicate reads no leaf](../bugs/fixed/state/duplicates-read-a-leaf.md) | With full-size keys and 1% duplicates, 680 page GETs for 80,000 events against 1,449. The rest are for reads of the usage |

## Other inputs

One short run each of 79652e24, with compilers still busy. None showed a cost that grows faster than its input.

| Input | Replica µs for each write | Largest parts |
| --- | --- | --- |
| Batches of 1,000; of 10 | 12; 20 | zstd 12%; sending results 10% |
| Batches on one key | 15 | zstd 10% |
| Single debits | 66 | Sending answers 12% |
| 8 KB of properties over HTTP; through the Java client | 261; 171 | zstd 16 and 29%, SHA-256 7 and 13%. The store gets 26 KB for each write |

## What stands in the way

- zstd is 14% of the replicas' samples in batches, and 19 to 20% with the Java client or with properties. Each record is still compressed three times. Reusing a commit's blocks needs a new format, and would save at most the interval object's 5%.
- Compilers are 10% after 30 s of warm-up, and the emulator is a ninth of the total.
- The rest is flat: no other method of the product has over 3.5%, with its library calls.
- At 375 writes/s on one core, no class outside the store client has over 2.4%. Only [the optimizing compiler](../decisions/operations/one-core-compiler.md) is known to halve that time.

## What failed

| Option | Result |
| --- | --- |
| Ticks of 36 ms for a stream above 12,000 writes/s | In pairs, 57,900 against 58,200, and on `s3-standard` 32,000 against 31,500. It saves 9 to 19% of the bytes for each write, and adds 15 ms |
| zstd level -2 for real blocks | 29% less time, but 24% more bytes, which cost the same again |
| Other match lengths and hash sizes, or a reused context | Within 7%, or more bytes |
| Higher levels for the batches of a stream at 375 writes/s | Level 9 saves 1% of their bytes, and level 13 4% for 13 times the CPU |
| The JVM's default inlining | 27,300 against 41,900 in a pair, even after 90 s |

One engine in place of two had 43,300 against 38,400 in a pair. Those replicas see four cores and get one, so the default stays.

## Against 0.3.0

Three alternating runs on one 32-core host: `KEYS=40000 KEY_SIZE_SCALE=0.001 WARM_UP=30s benchmarks/throughput.sh batch --request-ids 400`. **The ranges overlap, so they show no gain over 0.3.0.**

| Build | Thousand writes/s | The same for each server CPU-second | Refusals |
| --- | --- | --- | --- |
| 9454e765 | 304; 290; 418 | 41; 39; 54 | 317,717; 742,724; 143,238 |
| 98689714 | 332; 415; 391 | 45; 55; 50 | 0; 24,467; 0 |
