# Several engines in one process

## Problem

One thread ran a replica's protocol and commands, so a replica used at most 1.9 cores. One replica on six cores reached 0.69 of three replicas on two each in batches, and 0.47 with single events.

## Decision

A replica is **one member with several logs**. Each engine has a thread, a log, a router, a store client and a share of the memory limits. The first engine is the primary. Its thread also runs the one membership, the peer links and the stream writer.

Safety is a property of each log, and no rule names a process. The rules, their models and the store audit are therefore unchanged. What changes is who tries:

| Part | Design |
| --- | --- |
| Log ids | An id with the sign bit has the engine count and index in its lowest byte. A head that names a log thus names its replica, and no record has a new field |
| Placement | Rendezvous hashing selects the replica as before, and a range of the key's hash selects the engine. With equal counts, an engine exchanges requests with one engine of each peer |
| Member table | It has only the primary log while the replica serves, and a view derives the others. Pings, gossip and the ring do not grow |
| Member objects | One for each log, so erasure, history and `fsck` find every log as before |
| End of a log | A secondary log gets a table entry once it or its primary has ended. It is then an ordinary member: monitored until it is sealed, and recovered and retired by itself |
| Seal | The monitor fences all logs at once, and seals the secondary ones after the primary, whose put is the last test of whether the replica runs. A replica that loses one log seals all, and rejoins |
| Stall of one engine | The primary polls the others every 50 ms, and gives up all logs after 2 s without an answer |
| Messages | They pass between primary logs, with two engine indexes. The threads exchange tasks and immutable views |
| Requests | The caller's thread splits a batch by engine. Those of Java clients pass through the primary's thread |

Release 0.2.0 would not place keys on the logs correctly, so a replica that starts below feature level 3 has one engine with the whole heap, until its next start.

## Options

| Option | Why not |
| --- | --- |
| Each engine is a member of its own | Siblings would monitor, relay for and compare their health with each other. Gossip and the ring grow with the engine count |
| One log, and keys on several threads | The key table, transfers and the log writer share mutable entries, and the log's thread would remain the bound |
| A table entry for each log at all times | Each change of state is gossiped once for each engine, and a view can have half of a replica |
| The primary log is sealed and retired last, and stands for all | No further entries, but every failover waits for two seals in a row, and a log's retirement needs the others' roots |
| Membership on a thread of its own | One more hop for every message of the primary engine too, and a second wiring for one core |
| One memory budget | Accounts are released with their log, and 13 classes derive limits from the whole |

## Tests

The simulator gives the replicas of about a third of its seeds one to four engines, and stalls, seals or throttles a single secondary engine. A secondary thread there shares its process's CPU, so the simulator says nothing about throughput.
