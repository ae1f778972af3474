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

## Runs

One traced run each, in this order, without the profiler. All of them still had the prefetch that starts at once after a refusal, which has since been reverted. Times are in ms, and steal is in core-seconds.
"Stalls" is the sum over all survivors of the timer delays above 8 ms, in the first 200 ms. The three changes were not measured separately.

| Build | Lost keys: p50; p99 | Other keys: p99 | Indexing one root | Stalls | Steal |
| --- | --- | ---: | --- | ---: | ---: |
| With the changes | 121; 367 | 272 | 1 to 7 | 519 | 95 |
| 0ed61ae9 | 164; 455 | 371 | 4 to 15 | 998 | 116 |
| With the changes, and `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 119; 342 | 283 | 0 to 1 | 249 | 3 |
| With the changes, without history | 151; 373 | 268 | 0 to 2 | 301 | 13 |
| With the changes, a third lost | 598; 1,163 | 954 | 0 to 1 | 290 | 10 |

No write failed, and only the killed replicas were sealed. The profiled runs at 0ed61ae9 had a p99 of 553 and 1,311 ms.

**Both targets are missed:** 250 ms for a killed writer, and 600 ms for a third. The time to index a root is the only gain that is clear of the noise. Earlier builds had 268 to 313 ms without history, on other hosts, so single runs do not compare.

- **History showed no effect on the p99.** It enlarges the sealed root from about 240 to 300 KB.
- **The trap limits were not adopted.** They keep the optimizing compiler's code from being discarded at a branch that it has never seen. Their run is within the noise, and their cost in peak throughput is unmeasured.

## Timeline against the floor

In ms after the first refused connection, in the runs with the changes.

| Step | Floor at median latency | Measured |
| --- | ---: | --- |
| The monitor has the root | 18 | 24 to 28 |
| LIST, tombstones and seal; the survivors know of it | 96 | 147 to 170 |
| A successor has the sealed root | 114 | 170 to 220 |
| The head put with the write ends | 144 | 265 to 350 for the slower takeovers |

The slowest writes were sent up to 100 ms before that refusal. Each step waits for the slowest of its requests, and the p99 for the slowest of about 200 head puts, so with six serial requests 250 ms leaves no slack.

## Open

[Later work](failover-bursts.md) addresses the first two items, and has figures with S3's limits.

- **Many of the slowest takeovers had no hint**, seven of eight in one run. They read their head and then their records after the seal, which adds about 70 ms. Whether those calls waited long enough for a hint was not traced.
- The fence is the longest step. A monitor that is attached to the dead writer's stream knows its name and last confirmed slot, so it could list beside the root's get.
- After the loss of a third, the slowest calls reached their successors after 450 to 500 ms, at their fifth or sixth attempt, and waited there for another 300 to 580 ms. All three that were traced went to the survivor with the longest stall.
- S3's limits were not measured again.
