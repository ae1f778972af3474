# Several engines in one process

## Problem

One thread ran a replica's protocol and commands, so a replica used at most 1.9 cores. One replica on six cores reached 0.69 of three replicas on two each in batches, and 0.47 with single events.

## Decision

A replica is **one member with several logs**. Each engine has a thread, a log, a router, a store client and a share of the memory limits. The first engine is the primary. Its thread also runs the one membership, the peer links and the stream writer.

Safety is a property of each log, and no rule names a process. `model/members.pml` checks the life cycle of the logs and their member objects (rule 62). What changes is who tries:

| Part | Design |
| --- | --- |
| Log ids | An id with the sign bit has the engine count and index in its lowest byte. A head that names a log thus names its replica, and no record has a new field |
| Placement | Rendezvous hashing selects the replica as before, and a range of the key's hash selects the engine. With equal counts, an engine exchanges requests with one engine of each peer |
| Member table | It has only the primary log while the replica serves, and a view derives the others. Pings, gossip and the ring do not grow |
| Member objects | One for each log, so erasure, history and `fsck` find every log as before |
| End of a log | A secondary log gets a table entry once it or its primary has ended. It is then an ordinary member: monitored until it is sealed, and recovered and retired by itself |
| Seal | The monitor fences all logs at once. After a refused connection it also seals them at once. After silence the primary goes first, since its put is the last test of whether the replica runs. A replica that loses one log seals all, and rejoins |
| Stall of one engine | The primary polls the others every 50 ms, and gives up all logs after 2 s without an answer |
| Messages | They pass between primary logs, with two engine indexes. The threads exchange tasks and immutable views |
| Requests | The caller's thread splits a batch by engine. Those of Java clients pass through the primary's thread |

Release 0.2.0 would not place keys on the logs correctly, so a replica that starts below feature level 3 has one engine with the whole heap, until its next start.

## The default

The command gives a replica one engine for every two cores and 1 GB of heap, up to 8, and at least as many HTTP threads. The heap bounds the count because a container without a CPU limit sees all cores of its host, as do the processes of tests.
With 512 MB, the 16-replica benchmark and the fleets keep one engine. The library's default is one, since more would run an application's commands concurrently.

## Options

These were rejected from the code, and not built.

| Option | Why not |
| --- | --- |
| Each engine is a member of its own | Siblings would monitor, relay for and compare their health with each other. Gossip and the ring grow with the engine count |
| One log, and keys on several threads | The key table, transfers and the log writer share mutable entries, and the log's thread would remain the bound |
| A table entry for each log at all times | Each change of state is gossiped once for each engine, and a view can have half of a replica |
| The primary log is sealed and retired last, and stands for all | No further entries, but every failover waits for two seals in a row, and a log's retirement needs the others' roots |
| Membership on a thread of its own | One more hop for every message of the primary engine too, and a second wiring for one core |
| One memory budget | Accounts are released with their log, and many classes derive their limits from the whole |

## Measurements

A 32-core machine ran up to three cases at once, on separate cores but with eight shared cores for their generators. One run each, shortly after ca089dd2, with the change history on and `--request-ids 1620`.

| Six cores, `benchmarks/throughput.sh` | Writes/s | p99, ms | Replica µs per write | One replica over three |
| --- | --- | --- | --- | --- |
| `one-by-six`: three engines, single events | 75,600 | 109 | 63.4 | **1.18**; 0.47 before |
| `three-by-two` | 64,000 | 158 | 72.4 | |
| `one-by-six-batch` | 267,000 | 754 | 18.9 | **Not known**; 0.69 before |

The driver's timeout ended `three-by-two-batch` before its report. In batches the large replica used 5.1 of its cores, where one engine had used at most 1.9.
The gain for single events includes that of three HTTP threads in place of one, which alone had given 1.5 to 1.9 times the rate in an earlier experiment.

A second set, at 3a365930, ran on an overloaded host and without verifying totals: its cores waited 864 s in 236 s. `one-by-six-batch` had 150,000 writes/s and `three-by-two-batch` 178,000 beside it, a ratio of **0.84**.

| Three replicas on the same 8 cores | Roofline, µs | 04821e5a, first set | Four engines each, the default, second set | One engine each, second set |
| --- | --- | --- | --- | --- |
| `single` | 25 | 116,000/s; 57.8 µs | 70,000/s; 91 µs | |
| `batch` | 2.7 | 444,000/s; 12.3 µs | 128,000/s; 41.5 µs | 241,000/s; 23.8 µs |
| `client` | 2.2 | 464,000/s; 7.8 µs | 226,000/s; 20.5 µs | |

The sets are not comparable, but **all three targets are missed**, and the default probably harms replicas that share their cores. Those need `--engines 1`. Pekko with group commit had 56,900 writes/s in the first set.

Three replicas with four cores each, 15,000 keys and 7,500 HTTP writes/s, side by side. The kill came 17 s after the start of the load, and the deploy had three restarts.

| p99, ms | One engine | Two engines |
| --- | --- | --- |
| The killed replica's keys in the first second | 959 | 893 |
| Other keys in that second | 688 | 889 |
| Handoff | 128 | 117 |
| All writes in the deploy | 234 | 232 |
| Replica µs per write in the deploy | 594 | 676 |

The simulator isolates the protocol: `simulate --deploy 8 --engines N --restarts 3 --faults crash,crash,crash --entry http --keys-per-replica 1500 --rate-per-replica 600 --cpu-scale 0.17`, seeds 1 and 2.

| | One engine | Three engines |
| --- | --- | --- |
| Steady p99, ms | 91; 93 | 88; 90 |
| Bracketed handoff p99, ms | 85; 87 | 103; 98 |
| p99 of a crashed replica's keys in the first second, ms | 158 to 182 | 162 to 194 |
| Puts in 3 steady seconds | 220; 215 | 402; 403 |

**Engines cost puts at low load.** Each log attaches to a stream and archives its history by itself, so eight replicas with three engines pay like 24 replicas. That probably explains the handoff too, since a larger group has longer slots.

## What failed

- The first version sealed secondary logs after the primary in every case, and the engines learned of a suspect only from the poll. With twice the CPU cost of the table above, two simulated crashes had a p99 of 213 and 257 ms, against 157 and 182. Both were changed together.
- A replica sealed its own secondary logs as a peer would. In a partition that waited for the stream's writer, and took 0.5 to 1 s longer than the primary. The engine now supplies its batches.
- Secondary engines first did their store requests on their own threads. Archiving the history then took a quarter of that thread, so each has a store thread.
- In 3 of 1,600 seeds, a process died between its member objects, and its sealer died too. No listing then led to the sealed, empty root. A sealer now stores the missing member object first.
- A replica took a secondary log that its table lacked for a forgotten one, and [deleted its member object too early](../../bugs/fixed/commit/member-deleted-before-runs.md).
- On four shared cores, twelve engines had a failover p99 of 0.7 to 1.1 s, against 0.27 to 0.66 s for four. More engines than cores only add concurrent takeovers.

## Limits

The load report, and so the weight, follows the primary's thread only. That thread also passes on all peer messages and the requests of Java clients. With two engines and the Java client it had 27% of the samples, and the other 24%.

Of a secondary engine's store requests, the health check sees only failed commits. It finds a failing shard by the primary's own requests and probes.

## Tests

The simulator gives the replicas of about a third of its seeds one to four engines, and stalls, seals or throttles a single secondary engine. A secondary thread there shares its process's CPU, so the simulator says nothing about throughput.
