# The survivors' stalls after a kill

## Problem

With 16 replicas and 15,000 HTTP writes/s, nearly every survivor's protocol thread stalled for 15 to 50 ms just after it had read a dead log's root ([trace](../ownership/deploy-tail.md#after-a-kill)).

## Profile

async-profiler sampled the CPU time of all survivors at 0ed61ae9, one run each. The table counts samples in the first 300 ms after the first refused connection, or up to 800 ms for a third, whose recordings may end earlier. "Before" is a window of that length which ends a second earlier.

| Samples | A killed writer | A third |
| --- | ---: | ---: |
| Protocol threads before; after | 321; 438 | 612; 1,126 |
| Of those, parsing the root's batches | 54 | 112 |
| Parsing and validating run indexes | 33 | 82 |
| Replaying records | Under 17 | 90 |
| Archiving the sealed root's change records | Under 17 | 44 |
| Compiler threads before; after | 109; 672 | 338; 1,686 |

Each survivor parsed every delta of a root of 230 KB in 8 to 9 ms, and again of the sealed root of 364 KB in 13 to 16 ms, although it takes a fifteenth of the keys. The second parse is between the seal and every head put.

## Changes

| Change | Why |
| --- | --- |
| `BatchScanner` indexes a root's records without parsing their deltas | Only a queried key's deltas are parsed. A malformed delta fails its key, as one in a run does |
| The warm-up indexes a small log 300 times | Its failover calls those methods a few times, so their loops stayed interpreted |
| A recoverer that saw the seal archives the change records 2 s later | No write waits for them. The history closes its time that much later, and a trim or retirement still archives first |
