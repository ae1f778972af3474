# The store's bill

## Problem

The target is $0.10 per million writes in the steady state, with everything included. A benchmark of minutes showed $0.05, because it has no checkpoints and few request ids.
A simulation of a whole fleet for days takes too long: three hours of three replicas took eight minutes.

`orgledger model --cost` therefore adds two simulations. Logs and membership come from a minute of the whole fleet. Checkpoints, pages and moves come from two days of 32 keys, after two days of warm-up, with
a proportional share of the memory limits. As a check, the three-hour run has $0.037 for checkpoints and $0.011 for runs, and the two short ones have $0.037 and $0.010 to $0.011.

## Results

Dollars per million writes, with uniform usage events, one meter and a 512 MB heap, one seed each. "Before" has the per-key costs of 82f43eb6.
The reference column has the logs of 100 replicas with the same keys, load and changes for each replica. A run of 400 would have taken an hour or more, and was stopped.

| Cause | 16 replicas, 6,000/s | 16 replicas, 15,000/s | Reference, a move of each key an hour |
| --- | --- | --- | --- |
| Segments and their reservations | 0.050 | 0.051 | 0.034 |
| Roots, with their reads | 0.008 | 0.003 | 0.007 |
| Runs and their placeholders | 0.011 | 0.011 | 0.011 |
| Membership and clock | 0.002 | 0.001 | 0.002 |
| Checkpoints | 0.037 to 0.010 | 0.015 to 0.007 | 0.029 to 0.010 |
| Id pages | 0.009 | 0.008 to 0.007 | 0.009 |
| Their placeholders | 0.009 to 0 | 0.008 to 0 | 0.009 to 0 |
| Page reads and collection | 0.002 | 0.294 to 0.017 | 0.006 |
| Moves | | | 0.021 |
| **Total, before** | 0.129 | 0.390 | 0.127 |
| **Total** | **0.092** | **0.098** | **0.099** |

Each of the three changes below affects its own row, so the rows show what each gains by itself. The margin is smaller than the model's omissions:

- With 35 days of ids, the search for collisions reads 35 filters a day for each key, which is $0.002 at the reference load by calculation. The reference total is then $0.101.
- With eight meters on each key, the keys cost $0.082 instead of $0.021 at 6,000 writes/s ($0.114 before). $0.047 of that is page reads. They were [a needless lookup](../commit/zonal-latency.md), which is gone.
- With 20,000 active keys on a replica they cost $0.297 ($0.403 before), mostly for reloading states.
- Duplicates, reads and Zipf keys are not modeled.

## Checkpoints

A key had a checkpoint every 30 minutes, or 135 writes. The head's buffer holds 500 ids, so three of four checkpoints only moved bytes from the log to the head. At a tenth of the load, checkpoints cost almost as much an hour as at the peak.

| Option | Verdict |
| --- | --- |
| A period of two hours | Not built. A move restarts the period, so a key that moves hourly would rarely have a checkpoint, and its head would grow to about 50 KB by calculation |
| A checkpoint once logged bytes times their age reach a constant | Not built. It minimizes checkpoints for a given log size, but has the same fault, and ignores what fits a head |
| A checkpoint as soon as the buffer is full | Not built. A hot key would pay two puts for each 500 writes instead of each 16,000 |
| **Every 30 minutes, a checkpoint if the buffer is full; otherwise after 6 hours** | Chosen. Carried and logged writes count together, so states and moves are as large as before, and only the log grows |

Three replicas with 5,000 keys and 375 writes/s each, killed after three simulated hours, without CPU time:

| | Log | States | First-second p99 | GETs per moved key | Until the log is retired |
| --- | --- | --- | --- | --- | --- |
| Before | 12 MB | 78 MB | 235 ms | 1.27 | 3 s |
| After | 31 MB | 82 MB | 235 ms | 1.28 | 3 s |

The mean log of the steady state is about 40 MB. Three real replicas on four shared cores, filled to either size, had a first-second p99 of 1,704 and 819 ms with logs of 11 MB, and 1,131 ms with logs of 39 MB and 95 MB of live heap.
Those cores were saturated, so these runs exclude only a large regression. The loss of a third of a fleet with logs of that size was not measured.

## Placeholders

Rule 20 keeps a delayed put from restoring erased content. An erasure keeps request ids, and rewrites only the runs that have results. A usage event has no result, so its id pages have nothing for the placeholder to protect, and
are now put once. A delayed put can recreate such a page as garbage, as it could recreate a placeholder, and the same collections delete it. `upload.pml`, the store audit and a mutant cover the boundary.

The runs of a log have content, and keep their placeholders. Spills of twice the size would save $0.005 by calculation, but every fallback root and seal would carry twice the bytes, so I left them.

## Filters that do not fit

I expected checkpoints to be the largest item everywhere. At 940 writes/s on a replica, the filters of 24 to 48 hours take 190 to 370 MB, the cache protects 149 MB, and three of four writes loaded a filter. No benchmark runs for the day that this takes.

| Option | Page reads, $ per million writes |
| --- | --- |
| Evict whole filters | 0.294 |
| A heap of 1,280 MB | 0.002 |
| Truncate the cached fingerprints to whole bits, in 90% of the segment | 0.031 |
| **The same with random rounding, in 95%** | 0.017 |

A truncated filter misses no id, and each false match reads a block of 8 KB. The stored pages do not change. All keys of the sample start together, so their filters peak together, which is the worst case.
About 4% of the writes then wait for a GET, against 73% before.

The width follows the total size of the filters that keys in use need, which the scan of the states computes. I rejected two designs on paper that need no such total. Removing a bit at each pass of the cache's queue leaves new filters wide and old ones narrow,
and the narrowest decide the false matches. Truncating only at eviction can thrash for good after a takeover, since filters then arrive at full width faster than they are used again.

## Segments

A slot interval of 12 ms at 15,000 writes/s cost $0.056, for a total of $0.104. With 100 writes for each put instead of 75, it is 13 ms. [An interval of 14 ms](../commit/slot-timing.md) costs 2 to 4 ms of p99.

## A quiet night

Dollars an hour, with 5,000 keys on each replica and no membership changes. The logs below the peak were measured with 200 keys on each replica.

| Writes/s of each replica | 0.1 | 1 | 2, logs only | 4 | 16 | 37.5 | 375 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 replicas | 0.10 | 0.41 | 0.68 | 0.91 | 1.16 | 1.23 | 1.99 |
| 100 replicas | 0.59 | 2.61 | 4.17 | 3.40 | 3.40 | 3.78 | 10.1 |

I expected a hump above the peak just below 10 writes/s, where a detached log pays a put for each write. The estimate of a log's load averages the reciprocals of the gaps between writes, which overstates low rates, so logs attach from about 3 writes/s.
A correction of that estimate must lower the threshold too. A small hump remains at 2 writes/s, at under half of the peak.

## What remains

Moves are a fifth of the reference bill, at one head put each. A restart under the same name moves each key out and back. Avoiding that would leave the keys without a holder during the restart, so it was not built.

## With the change history

The model now includes the history, but for the merges of its runs, which begin after about an hour. One seed each, in dollars per million writes:

| | 16 replicas, 15,000/s | Reference, a move of each key an hour |
| --- | ---: | ---: |
| Segments and their reservations | 0.048 | 0.047 |
| Roots, runs and membership | 0.017 | 0.021 |
| History | 0.009 | 0.011 |
| Checkpoints and pages | 0.019 | 0.025 |
| Moves | | 0.019 |
| **Total** | **0.093** | **0.123** |

The reference **misses**, also without the history. Its segments cost $0.034 before groups were [bounded by their messages](../commit/busy-writer.md). 125 writes for each put would save about $0.007 by calculation, for about 6 ms of a p99 that has no room either.
