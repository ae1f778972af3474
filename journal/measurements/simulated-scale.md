# 100, 400 and 1,000 replicas in the simulator

All runs use the [CPU model](../decisions/testing/simulated-cpu.md) of one-core reference machines, default settings with change history, 375 writes/s for each replica, and seed 1, once each. The load starts as one step.
A scratch driver called `FleetSimulation` for consecutive phases. `orgledger simulate --deploy N --keys-per-replica K --entry E --distribution D --warm-up T` runs the same fleet.
The simulator charges nothing for computation, such as a new view or a merge of the history, and its writes are a third smaller than real events.

## Before any change

At 6dbfbe45, with 500 keys for each replica, or 100 in the last row.

| Replicas | Load | p99 of consecutive phases, ms | Streams | Median core, % | $ for each million writes |
| --- | --- | --- | --- | --- | --- |
| 100 | Java client, uniform | 102; 115 (4 s each) | 5 to 6 | 32 | 0.06 to 0.07 |
| 100 | HTTP, uniform | 185; 281 (5 s) | 5 to 7 | 66 | 0.07 to 0.12 |
| 100 | HTTP, Zipf | 423; 195; 172; 183; 126 (5 s) | 5 to 7 | 70 | |
| 400 | Java client, uniform | 138; 117; 111 (3 s) | 19 to 24 | 34 | 0.06 to 0.08 |
| 400 | HTTP, uniform | 286; 506 (3 s) | 22 to 26 | 69 | 0.08 to 0.13 |
| 400 | HTTP, Zipf | Above 1,200 throughout 18 s, counting only the writes that ended in their phase | 22 to 25 | 68 to 82 | Up to 0.24 |
| 1,000 | Java client, uniform | 151; 166; 120; 142 (2 s); 182 for a killed replica's keys | 44 to 52 | 35 | 0.05 to 0.07 |

[Load classes](../decisions/ownership/load-classes.md) has the causes and the fix of the rows with HTTP.

## After the changes

| Fleet and load | Result |
| --- | --- |
| 100 replicas, seed 2: Java client with uniform keys, then HTTP with Zipf keys | p99 98 and 103 ms; then 148 ms for 5 s, and 114 to 118 ms for 35 s. The ratio is 1.15, against a target of 1.25 |
| 400 replicas, HTTP with Zipf keys from the start | The hottest keys wait for seconds at first. From 24 s on the p99 is 130 to 136 ms, with 23 reduced weights and 20 streams. The ratio to the next row is 1.3 |
| 400 replicas with 2 million keys, Java client, 4 restarts, before the [changes for real machines](../decisions/ownership/load-classes.md#real-machines) | Write p99 102 ms, handoff p99 104 ms, and $0.095. The 251 bracketed writes had a p99 of 750 ms, all from joins. The slowest write took 1.0 s |
| The same fleet, a kill | 215 ms in the first second, and 107 ms for other keys. The loss of a third did not fit a heap of 15 GB |

The runs at 400 were stopped before their totals were checked, and count only the writes that ended in their phase. The fleet of 1,000 did not run again.

## A million writes a second

400 replicas with 2,500 writes/s each through the Java client, for 16 s. `--cpu-scale 0.2` gives each write about the 100 µs that a real two-core replica needs. They had 500 keys each and no idle keys, which cost nothing until they are due.

| Figure | Prediction |
| --- | --- |
| Write p50; p99 from 2 s on | 46; 76 to 78 ms |
| Streams; median core | 103; 28% busy |
| Puts | 11,500 a second, which needs four S3 partitions or more |
| Streams, logs and history | $0.060 for each million writes |
| Checkpoints and pages, from `orgledger model --cost keys --replicas 400 --keys 5000000 --rate 1000000 --heap-mb 1024 --changes-per-hour 400` | $0.028, and $0.020 for the moves of a deploy in every hour |
| A monthly job on 100 million idle keys | $0.0004 (calculated) |

The history was simulated separately at that fleet's 400 interval objects a second, with small records and steps of 3 MB, for 120 s. Between 5,600 and 11,500 objects were stored, so the ingest follows with a lag of up to 30 s.
It makes about 5,000 GETs a second under one prefix, near the limit of an S3 partition.

## Work that grows with the fleet

From reading the code, and from the counts of those runs.

| Work | On one replica | Verdict |
| --- | --- | --- |
| Connections | Opens one to each peer: 999 | Bounded by the fleet, and idle ones carry nothing |
| Pings and gossip | 8 overlay peers | Advertisements changed at any time, 20 times a second in the overload. They now change together |
| Peer messages, Java client | About 150 a second at all three sizes | Constant |
| Statuses of stream writers | A writer sends at most 200 a second, and a member gets 11 a second from 55 writers | Bounded |
| The search for a writer | Asked 48 members in one order | With over 48 streams those could all be full. Fixed |
| Ingest of the history, on 16 replicas | 80 GETs a second at 400, 200 at 1,000, and 400 at a million writes a second, plus one for each log and step | **Could not keep up from about 1,000 logs.** Fixed, see below |
| Relays | Ranked all members for each hot key in each view | Fixed |
| Releases of members | One GET for each member that has sent no message within a second of its appearance, one at a time | Bounded |
| Peer keys | One GET for each peer, cached, and 64 at a time | Bounded |
| Retirement of a stream writer | Its recoverer reads every member's root | 1,000 GETs for each such log |
| Due markers of an import | Every replica listed all of them | Each now lists its own range of hashes. 100 million markers take 100,000 pages, where 400 replicas took 40 million (calculated) |

### The history's ingest

A step takes interval objects until their sections have 8 MB, or 4 MB for a reader. Every log has one object that spans the step's start, with a section of about 8 KB. So with 1,000 logs, or 500 for a reader,
those alone filled the step, which then advanced by one object: 5 ms. The same objects made a pass due at every poll. And four requests at a time read 200 objects a second at most.
The spanning objects no longer count, and the concurrency grows with the backlog. The simulator's smaller records hid the first fault; `PartitionTailTest` has the real sizes.
