# Late events

## Problem

A run has one range of timestamps, and a lookup reads a filter of every old run that covers its timestamp. One late event a day
widens every range to 30 days. A key with 41 million ids, 1% of them 1 to 30 days late, had 93 MB of filters. One batch of 1,000 late
events then ended a replica with a 64 MB heap by `OutOfMemoryError`.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Separate runs for late ids | A key whose events are all late has the same problem |
| Merge all old runs into a few | One merge of 10 GB at 100 events/s, which every handoff would discard |
| Sort a run by timestamp, without filters | The search for collisions probes by id, and would visit every page for every id |
| A run for each day of timestamps | 30 puts a day for a small key with 30 late events |
| Where five old runs overlap, rewrite the four widest into disjoint ranges | One rule for all sizes, and no work for a punctual key |

The four share a timestamp, so their outputs raise the overlap nowhere, and lower it there. The ranges are quantiles of a sample: a run is
ordered by hash, so its first ids are a random one. Each output reads the inputs again, which keeps one output page in memory. The rewrite also drops expired ids.

## Figures

The state alone, with a checkpoint every simulated 30 minutes. Filter reads are for 200 late events, each on a cache that has only the recent filters.

| Ids a day; late share | Filters per late event, mean and most | Page puts per million ids | Bytes written per id |
| --- | --- | --- | --- |
| 6,480; none | 1, 1, unchanged | 1,852, unchanged | 240, unchanged |
| 6,480; 1% | 13.5, 26 → 2.2, 4 | 1,852 → 2,008 | 240 → 344 |
| 6,480; all | 12.5, 25 → 3.3, 4 | 1,852 → 1,973 | 240 → 325 |
| 288,000; all | 14.3, 30 → 2.4, 4 | 218 → 278 | 138 → 251 |
| 1,152,000; 1% | 28.4, 55 → 2.6, 4 | 88 → 148 | 124 → 247 |

The batch of 1,000 late events on the last key, with real processes, 64 MB and `s3-standard`. One run each, on a busy machine:

| Runs | Page loads reserve memory | Result |
| --- | --- | --- |
| Overlapping | No | `OutOfMemoryError` |
| Rewritten | No | `OutOfMemoryError`: 1,000 requests pin most of the 93 MB |
| Overlapping | Yes | All saved after 33 s, 851 refusals and 23,803 GETs |
| Rewritten | Yes | All saved after 2.7 s, no refusal and 1,065 GETs |

So the memory budget prevents the exit, and the rewrite the cost. A key of format 1 starts in the third row. Its rewrites begin at its
first checkpoint, one at a time. In the same 64 MB, 100 late events took 1,825 GETs at that checkpoint, and 1,457, 416 and 223 after 7, 14 and 21 minutes.
