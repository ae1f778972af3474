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

## Second pass: the protocol thread

### Bound

At c8b9795, with uniform HTTP batches, the protocol thread had 47% of a replica's samples and was
busy 82 to 88% of the time. Three such threads must spend at most 6 us on a write to reach 500,000
writes/s, and about 5 us under Zipf. They spent 8. The least work on that thread is about 2 us: 1 us for
the command, and a dozen cache misses that overlap. Nearly half of its samples were in loads that miss the
cache, on the keys' states and on requests that another core had just written. The store received 640 to
930 bytes per write, against 230 for one root record and one run record with its index entry.

**All figures below are from a shared machine** unless marked. The generator's code did not change, so its
CPU per HTTP write shows the contention: 1.9 us in the one quiet minute, 3.0 to 5.8 us otherwise, and 3.0 to 4.5
on the dedicated virtual machine, whose host has other tenants. Times differ by that factor between runs of
the same code, so the table gives bytes and shares of the profile, which vary less.

### Each change by itself

Uniform HTTP batches, default JVM options, one or two runs of each commit.

| Change | Own effect | Replicas' us per write |
| --- | --- | --- |
| Start | | 17.6, 19.5 |
| Write records straight to a buffer; a spill copies the root's records | Root encoding 7.3% to 4.9% of the profile; run encoding 8.8% to 6.4% | 13.9, 13.5 with the next two |
| Store a key's listing only when it changes | G1 refinement 6.3% to 0.6%: each commit had dirtied a card for every key | |
| Merge a young run only with three times its bytes | 844 and 927 bytes per write to 614 and 620 | |
| Forwards in an array, the event's time for deadlines, JSON as bytes, fewer chunks under load | Clock reads 2.0% to 1.4%; result formatting 5.5% to 4.5%; chunks 4.5% to 3.2% | 13.5 with the next one |
| Prefetch one level of references per loop | None: 8.7% before and 9.6% after, of which half was the lookup of the key | |
| A root waits up to 25 ms for a large spill | 576 to 397 bytes per write | 13.6, during a build |
| Find keys by the call's hash; skip the deadline sweep; prefetch other threads' requests | The lookup fell from 10% of the protocol thread to 4%; the sweep's 1.5% is gone | Not measured alone |
| Prefetch the filters of a key's id runs together | `StateBenchmark hot 8000000`: 3.8 and 3.5 us to 3.1 and 3.0 | |

### Together

Every run on the dedicated machine, with default JVM options unless marked, 30 s of warm-up and 10 s
measured. They are single runs, not alternated with the start. "Steal" is the time for which the virtual
CPUs waited for the host during the whole run.

| Case | Commit | Outstanding | Writes/s | Per CPU-second | Steal, s |
| --- | --- | --- | --- | --- | --- |
| `batch` | bc9434c | 30,000 | 396,000 | 64,300 | 19 |
| `batch`, beside another run | dc4ebe3 | 30,000 | 386,000; 401,000 with huge pages | 64,400; 66,700 | 12 |
| `batch` | dc4ebe3 | 30,000 | 496,000 | 78,000 | 0.4 |
| `batch` | dc4ebe3 | 90,000 | 301,000; 563,000 with huge pages | 50,600; 86,000 | 7; 0.3 |
| `batch-uniform` | bc9434c | 30,000 | 372,000; 475,000 with huge pages | 62,400; 72,800 | 23; 0.1 |
| `batch-uniform`, beside another run | dc4ebe3 | 30,000 | 347,000; 269,000 with huge pages | 55,900; 43,900 | 5 |
| `batch-uniform` | dc4ebe3 | 90,000 | 465,000; 474,000 with huge pages | 66,300; 68,200 | 0.4; 0.3 |
| `client-uniform` | bc9434c | 30,000 | 464,000 | 79,400 | 7 |
| `client-uniform` | dc4ebe3 | 90,000 | 504,000 | 81,900 | 0.3 |
| `saturation` | bc9434c | 200,000 | 776,000 | 39,700 | 59 |
| `saturation` | dc4ebe3 | 400,000 | 1,043,000; 1,244,000 with huge pages | 46,800; 56,100 | 43; 12 |
| `client-saturation` | bc9434c | 200,000 | 952,000 | 76,800 | 3 |
| `client-saturation` | dc4ebe3 | 400,000 | 1,348,000 | 87,100 | 3 |

The uniform runs without steal reached 550,000 to 636,000 writes/s before their checkpoints began. With
90,000 outstanding, HTTP threads refuse some batches, so the cases use 60,000, which was not measured here.
Huge pages mostly coincided with less steal, and gained 2% in the one clean pair. The launcher is unchanged.

### One key for five minutes

At dc4ebe3 on the shared machine at a load of 30 to 80, with 6 replicas of 512 MB, all 15 million writes to
the key were saved and verified. The owner's heap stayed at 120 to 200 MB after collections, and it wrote 866
heads and 2,030 pages. For four minutes the p99 of all writes was 350 to 600 ms in most 10 s periods.
Then the owner fell behind, and retries filled the last minute: the heap reached 385 MB, and the p99 of the
run was 10.9 s for the key and 664 ms for its neighbors. In that minute 38% of the protocol thread went into the id
filters, which led to their prefetch. The margin is small by construction: a 512 MB heap admits 16,000
pending writes of one key, and 50,000 a second at 225 ms are 11,000.

Two runs with the prefetch (b95550a, a load of 5 to 30) did not fall behind. After 30 s of warm-up the cold
JVMs' backlog lasted another 30 s, and the p99 was 4.3 s for the key and 713 ms for its neighbors. After 90 s,
which the case now uses, it was 354 ms and 149 ms, with a peak heap of 275 MB. About 5% of the attempts in that
run were refused and retried.

The same build on 6 replicas and 12 shared cores had a p99 of 148 ms at 56,000 writes/s. Offered 640,000
writes/s on 6 cores, it saved 347,000, refused at a p99 of 98 ms, and recovered in 1 s without a seal.


### What failed or was wrong

- The 16-replica runs were bound by their closed loop, not by CPU: 200,000 outstanding writes at 210 ms
  are 950,000 a second, and the Java client's run used 19 of 32 cores. They now have 400,000 outstanding,
  and an HTTP thread admits 32,768 events. Part of their gain is this change of the measurement.
- A run of 20 s of warm-up and 10 s ended before the log reached its 128 MB limit. The faster code reaches
  it after about 25 s, and then checkpoints 2,900 keys a second, which costs 10 to 20% of the rate. The
  cases now warm up for 30 s, so that fast runs include this cost.
- The AWS SDK's signer takes 9 to 16% of a one-core replica, nearly half of it in SHA-256, which C1 does not
  replace by an intrinsic. It stays, since no replacement could be tested against S3. A request without a
  body now skips the payload's hash; that gain was not measured.

### The ConcurrentModificationException of `bench`

Its stack trace was lost. Reading every iteration in the load generator, the client and the verifier
found no way to raise it, and two retry storms of 60 s (150,000 writes/s to one key on 128 MB heaps,
through HTTP and through the client) did not. One race was found and closed: a slow scrape of a replica's
counters could change the usage maps while `--result-file` serialized them. It was not the cause.

That reading assumed that Netty runs a connect listener on the channel's event loop. When the socket cannot be opened,
as at the limit of open files, there is no channel, and the listener runs on Netty's global thread. It then changed the
worker's connection set, retry queue and histograms. With `ulimit -n 400` and `--rate 15000`, two of two runs ended within
seconds, with a NullPointerException from the corrupted retry queue. The connection set is iterated every 50 ms, which would
give the original exception; without its stack trace that remains an inference. The failure is now handled on the worker's thread.

## Third pass: page faults, the collector and the protocol thread

### Where it started

The published runs of 8c14a69 (family 25, 30 s of warm-up, default options), in writes/s:

| Case | Zipf | Uniform |
| --- | --- | --- |
| `single` | 115,000; 135,000; 150,000 | 126,000; 124,000; 139,000 |
| `batch` | 403,000; 446,000; 491,000 | 313,000; 355,000; 420,000 |
| `client` | 509,000; 567,000; 540,000 | 406,000; 430,000; 520,000 |

Sixteen replicas had `saturation` 1,213,000, `client-saturation` 1,344,000, `peak` 736,000 with 400,000 outstanding,
and 797,000 in `overload`. Pekko had 48,700 to 56,000, and batched PostgreSQL 77,400 (Zipf) and 190,000 (uniform).

Profiles of `batch-uniform` at 7fee4aa, on the shared machine, showed three costs besides the protocol thread:

- **Page faults**, a third of the samples of one run (210,000 writes/s), mostly inside collections, which took up to 270 ms.
  `-Xms` does not touch the heap, and the old generation grew by 30 MB a second. The time was in the guest kernel's
  page allocation, so the host presumably had to supply the pages. That would also explain why later runs on a
  machine had been faster.
- **A shrunken young generation.** Copying the requests in flight takes about 20 ms, the pause goal. Runs that met the goal
  collected every 2 s and spent 2% on it; runs that missed it collected every 250 ms and spent 15%.
- **Recompilation.** The first checkpoints start after about 30 s, which was the start of the measured period. The
  compilers then took about a fifth of the samples, against 4% a minute later.

The cases now pre-touch the heap, and the fast ones warm up for 50 s. **Part of the gain over the table above is this
change of method.** The launcher does not pre-touch, because a replica must start in 3 s.

### JVM options

`batch-uniform` at bb1a03e, 55 s of warm-up, one run each on a dedicated machine, two at a time. The first pair had 73 s of steal.

| Options | Writes/s | Per CPU-second | Longest pause |
| --- | --- | --- | --- |
| The launcher's: 20 ms goal | 341,000 | 52,600 | 40 ms |
| Huge pages and pre-touch | 412,000 | 64,500 | 40 ms |
| 50 ms goal | 385,000 | 60,000 | 145 ms |
| 50 ms goal and huge pages | 428,000 | 66,300 | 104 ms |

The last row is now the launcher's default for a replica with four or more cores. Smaller replicas keep 20 ms, since
their figures are latencies. The second pass had found no gain from huge pages; these single runs are weak evidence too.

### Each change by itself

Shares of a replica's samples that were on the protocol thread, in one profile before and one after, on the shared machine.
The changes were not timed separately.

| Change | Before | After |
| --- | --- | --- |
| The store thread sorts a run's keys, and copies a spill whose records are all reusable | 6.0% | 2.4%, which is merges; 5.0% more on the store thread |
| Encode a key's root record right after its write, while the state is in the cache | 3.8% | 1.6% at the commit and 0.6% at the write |
| The urgent checkpoint scan reads no state, and uses a heap in place of a sort | 1.5% | 0.5% |
| An id buffer grows by half, not a quarter | Not separable | |
| The whole thread | 6.3 us per write | 4.7 us |

All together with the launcher's options, alternately on a dedicated machine (family 25), pre-touched, 50 s of warm-up:

| Writes/s (per CPU-second) | bb1a03e | f93773e |
| --- | --- | --- |
| `batch-uniform` | 372,000 (58,500); 476,000 (71,800); 468,000 (69,900) | 486,000 (72,100); 517,000 (73,100); 515,000 (73,600) |
| `client-uniform` | 487,000 (83,000); 533,000 (87,000); 555,000 (92,400) | 675,000 (107,300); 681,000 (107,300); 654,000 (104,300) |

The first pair had 74 and 11 s of steal, the others at most 2 s. Without pre-touch, as the first runs of a new machine,
f93773e had 424,000 in `batch-uniform` and 511,000 in `batch`. On the shared machine, one run with 100,000 outstanding
writes had 609,000 and the next with 60,000 had 393,000, but the generator's CPU per write differed by 45% between them,
so the pair shows the contention and the case keeps 60,000.

The profile is now flat: protocol thread 39%, HTTP threads 30%, store thread 14%, network thread 11%, collector 3%.
With 7 of 8 cores in use, moving more work between threads can gain little.

### The failed writes of `hot-key`

The report now says when a write failed. Cold JVMs save fewer than 50,000 writes/s, the open loop builds a backlog, and
a write that loses every retry for 60 s fails. The backlog lasted because a key's limit of 16,000 pending writes, at
300 ms each, allowed hardly more than the offered rate. A key may now hold three quarters of the capacity, not half.

| 16 replicas, the emulators and the generator on 14 shared cores; 90 s, then 30 s | Half | Three quarters |
| --- | --- | --- |
| Highest 5 s rate, with 56,000 offered | 55,500 | 82,400 |
| End of the backlog | Never | After 70 s |
| Failed writes | 319,313 | 128, all in the warm-up |

The second run also had the other changes of this pass. On 32 cores no write failed or was refused. The 3,543 failures
of the earlier run cannot be dated afterwards, but its measured writes took at most 6.8 s, and a failure takes 60 s.

Open: at 7fee4aa one replica on 4 overloaded cores collapsed under this load over HTTP with 1% duplicates, and not through
the Java client without them. Retries of saved ids each read an id block, which may feed the overload. It was not isolated.

### Slow refusals

Every refusal of a scaled-down `overload` (6 replicas on 6 shared cores) was the HTTP thread's 429, which costs little
but waits for collections. Those took 18% of the CPU, to copy the 32,768 events that each thread had admitted: 0.75 s
of work. A backlog that lasts for a 250 ms window is now limited to what was answered in 300 ms; a burst keeps the whole limit.

| One run each | Fixed limit | 300 ms |
| --- | --- | --- |
| Refusals: p50; p99 | 13; 344 ms | 3; 79 ms |
| p99 of all writes | 1,458 ms | 594 ms |
| Goodput | 259,000 | 365,000 |

The second run also had the other changes, on a quieter machine. **The limit has a cost.** A closed loop that retries
refusals within milliseconds now spends the replicas' CPU on them. `peak` with 200,000 outstanding had 4.6 million
refusals in 10 s and 466,000 writes/s, although the same replicas saved 809,000 in the next open-loop run. `saturation`
had 2.1 million refusals, and fell from 1,213,000 to 1,150,000. Both are single runs, made too late to compare limits.

One `overload` run of bb1a03e with 1,800,000 writes/s offered fell to 56,000 writes/s after the burst, and `bench` ended
with the ConcurrentModificationException above, so the race that was closed was not its cause. Neither recurred in three
later runs of that scenario. Fuzzing the histograms found nothing. `throughput.sh` now passes `--stack-trace`.

## Fourth pass: overload, and Zipf keys

The start is 0352e08. The machine was shared, at a load of 15 to 70, and the same code varied by 40% between minutes.
So most comparisons are **pairs that ran at the same time** on 8 cores each. Differences within a pair below about
7% are noise. Every figure is one run.

### Overload

Four replicas on 4 cores, with 20,000 keys and the other flags of `peak` and `overload`. The guess was that refusals
cost too much. It was wrong: sending them took 6% of the HTTP thread. CPU time by thread showed four other causes.

1. **The optimizing compiler took 36 to 51% of the replicas' CPU for the whole run**, and the rest ran profiling code.
   With less inlining it falls below 10% after about 20 s. That probably also explains why rates rose throughout earlier runs.
2. **G1 shrank the young generation to 5% of the heap**, and collected four times a second with pauses no shorter.
3. **One false suspicion started up to 28,000 store reads.** The successors went on prefetching for 4 to 8 s, and goodput
   fell by half or more meanwhile. They now cancel the waiting reads when the suspect answers that it saved a write.
4. **The admission limit followed every stall**, since it remembered 500 ms. It now decays by 5% per window.

| Change | Goodput before; after | Remark |
| --- | --- | --- |
| `FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9` | 61,000; 208,000 | A pair, 360,000 offered |
| `G1NewSizePercent=25` | 208,000; 272,000 | Not a pair. Collections fell from 13% of the CPU to 4% |
| Cancel prefetches | Not measured alone | Six of eleven runs of the start had the reads, two of them with a profiler attached, and none of ten later ones started a prefetch. Only a simulated test exercises it |
| Decay of the limit | `peak`: 184,000; 212,000 | Not a pair. Refusals in 10 s fell from 179,000 to 475 |
| **All, `peak`** | 71,000; 206,000 | A pair. Refusals fell from 1,809,000 to 3,400 |
| **All, `overload`** | 80,000; 226,000 | A pair, 480,000 offered. Refusal p99 fell from 183 to 72 ms, and refusals ended 1 s after the burst |

Goodput is now above `peak`, whose closed loop is bound by latency. The best goodput of any run was 272,000, with 1.3 times
that offered and a quieter machine; 226,000 is 83% of it. The first two seconds of a burst are still the slowest.

With 512 MB heaps, a pair with `kill` at 1,500 writes/s used 2.4 cores in place of 3.9, at a p99 of 261 ms in place of
315 ms. In a pair with 50,000 writes/s to one key, both sides fell behind on their 4 cores. The start saved 13,000 writes/s
and the new code 52,000, with a peak heap of 450 MB in place of 394 MB.

| Rejected | Result |
| --- | --- |
| Still less inlining (50, 500, 6) | Warm 10 s sooner; `overload` 243,000 against 237,000, `peak` 193,000 against 212,000 |
| No uncommon traps (`PerMethodTrapLimit=0`) | 189,000 against 208,000, not a pair |
| `MaxTenuringThreshold=1` | 267,000 against 272,000 |
| A backlog of 450 ms | 194,000 against 220,000, and twice the refusal p99 |

### Zipf keys

In `batch`, all three protocol threads ran for 80 to 86% of the time and waited for a core for another 13%, while 1.4 of
the 8 cores were idle. Their profile is flat: commands 38%, which includes 5 to 7% in id filters; state prefetch 14%;
answers after a commit 9%; runs 6%. Sorting and merging ids took 3% of the busiest one.

**The variance follows the host.** The generator's CPU per write moved between 3.1 and 6.2 us, and in the same runs two
replicas on 5 cores moved between 382,000 and 210,000 writes/s. The pairs below have that size.

| Change | Writes/s without; with | Verdict |
| --- | --- | --- |
| A busy replica starts its commits 40 ms apart (`batch`), or 35 ms (`client`) | 266,000; 291,000, and 355,000; 375,000 | Kept at 35 ms. The emulator's CPU per write fell by 27% and 9% |
| Sort, merge and encode ids on the store thread; share the empty run index | Not measured alone | Kept: about 4% of the profile |
| Prefetch messages from other threads; compute their sizes at creation | 357,000; 332,000 | Removed. Encoding fell from 42% to 33% of the network thread, about 1% of the CPU |
| Less inlining, together with the next row | 366,000; 352,000 | Only for two or three cores, although it is warm 10 s sooner |
| `AllocatePrefetchInstr=3` and twice the distance | 312,000; 309,000 | No gain |
| `UseAVX=2` | 367,000; 374,000, and during a build 255,000; 303,000 | No clear gain |
| No loop unrolling or loop safepoints | 339,000; 382,000, then 294,000; 282,000 | Not repeatable |
| 512 requests per turn, against four times the chunk delay | 210,000 and 217,000 | No difference between them |

All kept changes together, against the start. The full cases ran one after the other, fewer than three times each, so
they include the host's changes; a pair of `batch` gained only 5%. **`batch` still missed its target on this machine.**

| Writes/s (per CPU-second) | Start | New |
| --- | --- | --- |
| `batch` | 378,000 (56,800); 347,000 (53,700) | 485,000 (72,600); 394,000 (60,400) |
| `client` | 486,000 (84,500) | 623,000 (104,400) |
| `client-uniform` | | 468,000 (76,100) |
| `single` | | 108,000 (15,200) |
| Two pairs of `client-uniform` | 244,000; 236,000 | 269,000; 235,000 |
| A pair of `single` | 48,000 | 51,000 |

The full runs of `client-uniform` and `single` were about 30% below the published ones. The pairs show no regression.

## Full cases at 4210b54

The three-replica runs of 4210b54, in writes/s, with other work on the remaining 16 cores:

| Case | Zipf | Uniform |
| --- | --- | --- |
| `single` | 96,000; 97,000; 92,000 | 92,000; 88,000; 85,000 |
| `batch` | 358,000; 337,000; 382,000 | 270,000; 352,000; 344,000 |
| `client` | 472,000; 600,000; 469,000 | 457,000; 470,000; 484,000 |

The release facfe4f ran each case below once.
The three-replica pairs ran at the same time on 16 cores each. Its `overload` and `peak` followed the three runs of
4210b54 on an idle machine. All totals were exact, and no replica was sealed.

| Writes/s (per CPU-second) | facfe4f | 4210b54 |
| --- | --- | --- |
| `batch`, a pair | 377,000 (56,700) | 382,000 (56,800) |
| `client`, a pair | 418,000 (75,100) | 469,000 (85,000) |
| `single-uniform`, a pair | 85,000 (12,000) | 85,000 (11,900) |
| `peak` | 221,000 | 632,000; 530,000; 671,000 |
| `overload`, 1,342,000 offered | 189,000, with no recovery in the remaining 8 s | 259,000, with recovery in 1 s |
| `overload`, 1,263,000 offered | | 259,000; 408,000 |

**The three-replica rates are well below those published for 238f8b5**, which were 135,000 to 163,000 for single events,
372,000 to 602,000 for batches and 492,000 to 738,000 for the client. The pairs show no regression since facfe4f, and most
peers fell too: Pekko from 42,000 to 58,000 to about 33,000, and batched PostgreSQL under Zipf from about 120,000 to
66,000 and 79,000. That points to the machine, although unbatched PostgreSQL hardly changed. `batch-uniform` fell most,
from 560,000 or more to 352,000 or less, and has no pair. Neither has `saturation`, which fell from 1,150,000 to 819,000.

**The overload result of four replicas did not carry over to sixteen.** Goodput was 39 to 61% of the highest `peak`. The three
runs had GC pauses of up to 235 to 272 ms, against 146 ms at facfe4f, and 67,000 to 79,000 GETs. `saturation` had 206 ms and
47,000 GETs. An untested hypothesis is that the larger young generation lengthens the pauses, which cause false suspicions,
whose prefetches are cancelled too late. No run was profiled.

## Fifth pass: prefetches after false suspicions

### Cause

Two runs of `overload` with 10 replicas on 10 cores of a shared machine recorded store requests by the second. One had a
profiler, and the other logged CPU by thread and deoptimizations. **Every deep dip of the goodput coincided with takeover
prefetches**: 74,000 to 222,000 writes/s during the reads, against 270,000 to 460,000 around them. The longest GC pauses were
128 and 141 ms, so pauses alone do not explain the suspicions.

The reads are only part of the cost. Hints and queued store requests reach branches that the compiled code of
`OwnershipMessage`, `Router` and `StoreScheduler` had never taken. The optimizing compiler then used 26 to 34% of a core, against
13 to 17% between the dips. Cancelling the reads cannot undo a deoptimization.

### Change

A replica with more than 3,000 pending calls sends no hints (3a7e2a9). Alternating runs on dedicated 32-core machines, in
order. The first `saturation` pair used an earlier build with a limit of 4,096. `overload` offered 1,979,000 writes/s. A star
marks a run with prefetches.

| Figure | Without the limit | With it |
| --- | --- | --- |
| `saturation`, writes/s | 998,000\*; 1,027,000\*; 1,222,000\* | 1,332,000; 1,185,000; 1,372,000 |
| Its GETs | 48,115; 73,275; 48,688 | 226; 149; 153 |
| Its suspicions | 13; 7; 42 | 56; 3; 3 |
| Its steal, s | 143; 117; 4 | 21; 46; 23 |
| `overload`, goodput | 692,000\*; 1,117,000; 1,043,000 | 1,014,000; 1,091,000; 1,094,000 |
| Its refusal p99, ms | 594; 84; 89 | 89; 91; 90 |
| Its suspicions | 6; 0; 0 | 0; 0; 0 |
| Its steal, s | 17; 1; 2 | 1; 1; 1 |

The first two `saturation` runs without the limit were each the first on their machine and had the most steal, so the third
pair's 12% is the best estimate. **The `overload` pairs do not prove a gain**: without a suspicion the old code meets the target
too, and the new code met none. The evidence under load is from the shared 10 replicas, not alternated: 299,000 and 246,000
before, and 437,000 and 525,000 with a limit of 4,096, the first of each with a profiler. That is only 68 and 82% of their closed
loop's 639,000, which ran minutes later.

With the limit, `peak` was 956,000, 989,000 and 961,000. Two more runs with 1,913,000 offered saved 943,000 and 1,016,000, with
a refusal p99 of 120 and 82 ms. So five runs had 95 to 111% of the highest `peak`.

The cost: after a real partition, requests that entered at such a replica get no prefetch, which
[had saved about 0.6 s](../decisions/ownership/takeover-prefetch.md#results). That was not measured again. At the reference load of 375 writes/s, a
replica has far fewer pending calls. The false suspicions remain, and sealed nobody.

### What failed

| Option | Result |
| --- | --- |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | `overload` 864,000 and 940,000 against 943,000 and 1,016,000; `peak` 815,000 and 945,000 against 989,000. It gained only with 1,342,000 offered: 1,106,000 against 1,012,000 |
| The same with huge pages | `overload` 909,000 |
| The same with a backlog of 400 ms and twice the chunk delay | `overload` 833,000 and 967,000, with a refusal p99 of 614 and 187 ms |
| A backlog of 500 ms | `saturation` 1,380,000 against 1,332,000. With 1,342,000 offered, 1,068,000 against 1,012,000, but a write p99 of 868 ms against 586. On the shared 10 replicas, 728,000 against 525,000 in a much quieter minute |
| That backlog, huge pages and `MaxTenuringThreshold=1` | `saturation` 1,467,000 in one run, with less steal. Not pursued |
| `batch-uniform`, shared machine, which had 490,000 and 423,000: twice the chunk delay | 418,000; 432,000 |
| The same: `UseAVX=2` | 433,000; 423,000 |
| The same: `MaxTenuringThreshold=1` and `G1NewSizePercent=50` | 434,000 |

The guess that a refused batch is parsed was wrong. The generator still retries after 5 ms, doubling, much like the Java
client, and ignores `Retry-After`. The launcher's young generation and inlining options were not varied.

### Three replicas

Nothing changed. One run of `batch` at 73299cd on an idle machine had 637,000 writes/s and 96,400 per CPU-second, against at
most 382,000 on the busy one. The profile of `batch-uniform` is flat: the largest method, the state prefetch, has 5%. In `single`
(97,000 writes/s with a profiler, on the shared machine), system calls are 42% of the replicas' samples, and sending answers
alone is 22%. The protocol thread has 18%.

## Full cases at a7c3233

[Performance](releases-0.1-and-0.2.md#throughput) has every run. They ran one at a time on an otherwise idle machine.

**The three-replica rates are 21 to 67% above those of 4210b54 in the median, but that is not evidence of a faster commit.** The
two commits were not alternated, and the peers rose too: Pekko from about 33,000 to between 39,000 and 65,000. Its four
4 s phases before the measurement now all use 2,048 connections, in place of a sweep from 64, which may also warm it up further.

For twelve minutes the host took 2 to 8% of the machine. That period had the first runs of `batch`, `batch-uniform` and `client`,
which are the only misses, and the first run of every peer except Pekko under Zipf. Batched PostgreSQL had half of its later rate,
so those pairs would give ratios of 8.0 and 4.0. Every peer therefore ran again, and the published ratios use the second runs.

`saturation` and `overload` had 149 to 333 GETs, against 47,000 to 79,000 at 4210b54, so the prefetches did not recur.
The overload result depends on its denominator: the goodputs are 93, 95 and 120% of the highest `peak`, but the first two are
only 77 and 79% of the third.

## Sixth pass: the Java client

On a quiet machine, `client` had 545,000 to 607,000 writes/s at f3ab69b8, against 658,000 and 678,000 at c3e1efa.
The profile showed no single cause. The table has shares of the three protocol threads' samples, from async-profiler
with 10,000 Zipf keys. Each figure is one run on a **busy machine** (load 20 to 80), where rates could not be compared.
The start is ad593a48.

| Change | Method | Before | After |
| --- | --- | --- | --- |
| Insert submission ids in groups (af3e615c) | `AppliedSubmissions.add` | 4.1% | 0.9%; 1.3% |
| Prefetch a client frame's requests, which the network thread decoded | `ClientSession.onMessage` | 10.5% | 7.4%; 6.9% |
| Prefetch the callbacks and saved versions of a commit's writes | `UnsavedBatch.completeWrites` | 4.3% | 2.7%; 3.1% |
| Keep a run's only mutation outside the sorted map | `EntryOverlay.set` and `getMutations` | 2.8%; 2.9% | 0.8% |
| Prefetch the first and last fields of `HeldKey`, which has grown | `HeldKeyIndex.touchStates` | 10.6% | 11.2%; no gain shown |

The last change aims at a cache miss of 0.8% in `HeldKey.recordRun`. Parsing of `LogImage` and `RunDirectory`, 5% of an
earlier profile, came from takeovers and was not among the costs of the steady state. `FairScheduler`'s slices took about 2%
besides their runs. Still open are five clock reads per write (3.1%), the cache misses on the counters of `PendingCalls` (2%),
and the id filters of hot keys (6 to 8%), which are not in the group's prefetch.

## Not tried

- A higher scheduling priority for the protocol thread, which the JVM cannot set without privileges.
- Forwarding a batch's events from the HTTP thread to their owners. It would take about a tenth off the protocol thread,
  but save no CPU, and would need a second implementation of resends and of rule 5.
- Saving a large batch only in a run. It would save a third of the bytes, and add a store round trip to each write.
- Encoding merges on another thread, which needs a snapshot of the states. They are 6% of the protocol thread.
- One flat array for a key's hot fields, which would also shorten the prefetch (a sixth of that thread).
- Several logs and protocol threads in one process. More replicas on the machine do the same today.
