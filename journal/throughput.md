# CPU per write

## Problem

The target of 500,000 writes/s on 8 cores leaves 16 us of CPU per write, and 70,000 writes per
CPU-second leaves 14 us. The first end-to-end version (b454301) needed 25.8 us with HTTP batches on a
quiet machine and reached 244,000 writes/s. Its profile was flat: no method above 3%, and G1 at up to 40%.

## Roofline

Calculated for one write of an HTTP batch, with 3 replicas and 33,000 keys on each.

| Resource | Least work | Cost |
| --- | --- | --- |
| Instructions | Parse 130 bytes of JSON, hash the id, forward two writes in three, run the command, encode a record twice, format the result | about 3 us |
| Memory latency | The key's map entry, value, id slot and id tail: 4 misses, once to write and once to encode | about 1 us |
| Bytes to the store | A 75-byte record, once in a root and once in a run. Each byte gets two SHA-256 passes, MD5 and four copies, about 5 ns | 0.75 us |
| System calls | One read and a few writes per batch, about 5 us each | 0.2 us |
| Store round trips | One per commit, shared by 256 or more writes | under 1 us |

That is about 6 us. The measured 15.4 us (13.4 in the replicas, 2.0 in the emulator) are 2.5 times as
much. A key's state is a chain of about 25 objects, not 4, and the store receives 510 to 550 bytes per
write, not 150: a root repeats its records until their spill ends, and merges rewrite runs.

There is a second bound. Each replica has one protocol thread, and under Zipf 0.99 the busiest of three
holds about 39% of the writes, so 500,000 writes/s leave it 5 us per write. Saturated runs use only
5.4 to 6.4 of the 8 cores, which points to that thread. Single events are different: the work per HTTP
request makes 54 to 60 us per write, and they use 7 cores.

## Each change by itself

Replicas' CPU per write: median and range of three alternating runs of consecutive commits. Two replicas
on four cores, 60,000 keys, Zipf, batches of 100, 2 GB heap, the launcher's options. **The machine was
shared, at a load of 18 to 86**, so differences below about 2 us are within the noise.

| Commit | Change | us per write | Gain |
| --- | --- | --- | --- |
| b454301 | Start | 29.7 (29.5 to 43.5) | |
| bf7407c | Overwrite small values in place: a write leaves no surviving object and no dirty card | 23.3 (21.7 to 27.3) | 6.4 |
| f672e40 | One list of callbacks per commit, in place of a queue in each key | 20.8 (18.8 to 22.0) | 2.5 |
| b1d0776 | Prefetch the states of 64 keys in a short loop, before running or encoding them | 19.1 (17.4 to 21.3) | 1.7 |
| 366efdd | Encode a run into large buffers, not a rope of records | 17.5 (15.8 to 18.7) | 1.6 |
| 8125b52 | Retain 10 fewer objects for a waiting write (with unrelated commits in between) | 16.2 (15.6 to 16.3) | 1.3 |
| f17b45a | Refuse excess events before parsing; deliver 32 KB of a connection's backlog per turn | 17.6 (15.7 to 17.9) | none |

All together, alternately on a dedicated machine with the options of `benchmarks/throughput.sh`:

| Writes/s, three runs | b454301 | d5d9586 |
| --- | --- | --- |
| HTTP batches | 190,000; 321,000; 324,000 | 360,000; 405,000; 421,000 |
| Java client | 311,000; 385,000; 397,000 | 448,000; 469,000; 468,000 |

The two changes of the last row are for overload. Before the early refusal, a closed loop of 200,000
writes on 16 replicas got two refusals from owners for each saved write, at 275,000 writes/s and a p99 of
8.4 s. Afterwards it reached 741,000 at 0.8 s, but that run also had uniform keys, larger heaps and a
longer warm-up, so the refusal's own share is not known. The bounded delivery was meant to remove a
convoy that was inferred from idle cores. It did not raise the cores in use, and stays only because it
bounds the delay of a put's completion.

## JVM options

One run each on the dedicated machine, at b454301 with a 4 GB heap.

| Options, cumulative with the second row | us per write | Verdict |
| --- | --- | --- |
| The launcher's: G1, 20 ms pause goal | 22.9 | Default |
| Transparent huge pages | 22.8 | No measurable gain |
| 100 ms pause goal | 18.8 | For saturated replicas only, since pauses reach 110 ms |
| Parallel collector | 14.8 | Rejected: a full collection would get the replica sealed |
| One thread for protocol and I/O | 20.8 | Cheaper, but no faster, and 37% slower with single events |

At saturation a pause is spent copying the requests in flight, whose number does not depend on the
young generation's size. G1 answers a missed goal by shrinking that generation, and so copies them more
often. With 512 MB and 10,000 writes in flight it took 40% of a replica's CPU. The launcher is unchanged,
because the reference load has about 25 writes in flight per replica and needs short pauses.

## What failed

- Huge pages were expected to remove most TLB misses, and changed nothing in this virtual machine.
- `MaxTenuringThreshold=1`, with or without concurrent refinement, showed no gain (28.7 and 25.6 against
  25.8 us), in a run whose host was contended.
- The first 16-replica runs measured the JIT compilers: throughput doubled between the 12th and the 22nd
  second. Even after 30 s it still rises.

## A retry storm on one key

With 50,000 writes/s to one key, cold JVMs fell behind. Each of 15 replicas then forwarded up to 16,000
retries to an owner that admits 16,000 in all. Its 512 MB heap filled, presumably with the 4 MB of
undelivered messages per connection, full collections took 0.5 s, and throughput fell to 5,400 writes/s.
Now a replica whose forward was refused or took 500 ms limits that key to its share for 2 s, and a
connection holds 512 KB. With both, one run on the shared machine cleared the backlog in 35 s, with
a peak heap of 226 MB and pauses of at most 37 ms. The two were not measured separately.

## Not tried

- Spilling a root's records as they are, and pacing merges by bytes. Runs and the bytes to the store are
  about a quarter of the profile. Slower merges mean more runs for a successor to read after a crash.
- One flat array for a key's hot fields, which would also shorten the prefetch (8 to 9% of the profile).
- Several logs and protocol threads in one process. More replicas on the machine do the same today.
