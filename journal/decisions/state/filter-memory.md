# Request-id filters at 2,500 writes a second

## Problem

A replica with 12,500 active keys and 2,500 writes/s should make at most 0.05 GETs per write in a 1 GB heap. The first release that was measured made 0.58 at 1,875 writes/s in 512 MB, and downloaded 160 MB/s of filters.
[Truncated fingerprints](../store/cost.md#filters-that-do-not-fit) came next. They stopped at 4 bits, below which whole filters were evicted and loaded again, and a filter never regained a bit.

## The least memory

A filter with false-match rate p needs log2(1/p) bits for each id. A day has 216 million ids, so 0.05 needs 4.3 bits, or **117 MB**.

Runs expire whole. Such a key closes a run of 16,384 ids every 23 hours, so it searches two runs with 35 hours of ids on average: 318 million, or 420 million at the peak if all keys close together.
Two runs need 5.3 bits, so the floor for this layout is **212 MB**. The cache has at most 358 MB, and less once the states take over 300 MB.

| Option, in 336 MB with 318 million ids | Bits that filter | GETs per write, calculated | Verdict |
| --- | --- | --- | --- |
| Truncated quotient filter | 5.7 | 0.040 | Kept as the fast path: narrowing is a copy |
| Golomb-coded set | 6.3 | 0.026 | Not built. Decodes at each lookup, and cannot be narrowed by a copy |
| Bloom filter | 5.4 | 0.048 | Not built. It can only be halved |
| Ribbon filter, built at each load | 7.1 | 0.015 | Not built. It would add milliseconds to each move, and seconds to a fall of the memory limit |
| **Ribbon filter, built later at a limited rate** | 7.1 | 0.015 | Chosen |
| Quotient filter, runs of half the size | 7.3 | 0.019 | Not built. A third GET in each move, and twice the runs in each head and collision search |
| A ranged read of one stored bucket at each miss | | One for each uncached run | Not built. Needs a new format, and the block index gives the same count |

## Design

- **The cache accounts for its own filters**, and narrows the one with the highest level until they fit. The scan of all keys for their total is gone.
- **Width follows use.** A filter with twice the lookups for each id gets one more bit, which minimizes the sum of false matches. That favors a hot key's small runs.
- **Width 0 is an index of the blocks**, at 0.4 bits for each id, so a miss reads a block of 8 KB. Only if those do not fit is a filter evicted, the newest first.
- **A match in a filter that could be better reloads it**, in place of reading the block. That restores bits after a shortage, and supplies the input of a ribbon.
- **Fingerprints are in bit planes.** The earlier truncation repacked each id on the protocol thread, which is too slow once a full cache is narrowed bit by bit.

Nothing stored changes, and a move loads the same objects as before.

## Results

Page reads per write in the steady state, from `orgledger model --cost keys --keys 12500 --rate 2500 --heap-mb N`, with one seed. All keys of its sample close their runs together, which is the worst case, and it sends no duplicates.

| Heap and cache | Before | Narrowing by use | And ribbons |
| --- | --- | --- | --- |
| 1,024 MB; 358 MB | 0.110 | 0.056 | 0.027 |
| 896 MB; 313 MB | | | 0.044 |
| 512 MB; 179 MB, in which the states do not fit either | 0.84 | 0.56 | 0.22 |

The second row is about what a 1 GB replica has once the states are subtracted. With 5,000 keys and 512 MB, the figure stays 0.006 at 375 writes/s, and falls from 0.043 to 0.011 at 940.

One real replica on two shared cores, with 12,500 uniform keys, 216 million preloaded ids and 2,500 writes/s, for 15 s after 35 s of warm-up. One run each, and all totals were right. Downloads include the history's.

| Heap | Build | Page GETs per write | Download, MB/s | CPU per write, µs | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 512 MB | Before | 0.125 | 8.4 | 158 | 100 |
| 512 MB | Narrowing by use | 0.083 | 1.9 | 136 | 91 |
| 512 MB | And ribbons | 0.082 | 3.5 | 125 | 95 |
| 1 GB | Before | 0.003 | 0.3 | 103 | 86 |
| 1 GB | And ribbons | 0.001 | 0.3 | 100 | 91 |

Converting these filters takes at least 216 s, so the runs are too short to show the ribbons' gain. A single day's ids already fitted 1 GB; the steady state did not.

With filters that fit, `StateBenchmark hot 6000000` took 2,427, 2,263 and 1,945 ns per write before, and 2,149, 2,112 and 1,998 after.
Zipf keys, the gain of widths by use alone, and a handoff with narrowed filters were not measured.

## Garbage from narrowing

The 16-replica deploy of 0.3.0 had 464 to 476 MB of its 512 MB heap in use after a collection, against 334 MB for 04821e5a. The GC log shows the rise at the moment when the cache becomes full.
Each lost bit copied a filter, so going from 16 bits to 10 passed the whole cache through the old generation up to six times. The bits above 10 now go in one step, and only from as many filters as the limit needs. Such a filter matches 0.1% of lookups falsely.

Three replicas with 512 MB, 15,000 keys and 2,800 writes/s, in a deploy of five restarts. One run each, on a shared machine.

| Build | Peak heap after a collection, MB | Page GETs | Longest pause, ms |
| --- | --- | --- | --- |
| 04821e5a | 285 | 43,318 | 37 |
| One bit in each step | 369 | 43,766 | 37 |
| One step down to 10 bits | 299 | 43,207 | 23 |

The measured build also took a hot filter's extra bits in that step. The 16-replica deploy was not repeated.

## Wrong guesses

- I expected the states to take 16 KB for each key, as at 375 writes/s. At a write every 5 s they take 30 KB in a simulation of 125 keys, mostly for buffered ids. The cost model does not subtract them from the cache.
- I expected a better use of the cache to suffice. It gave 0.056, and the target needed the ribbon.
