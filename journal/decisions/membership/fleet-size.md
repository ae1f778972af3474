# Work that grew faster than the fleet

## Problem

[At 400 machines](../../measurements/separate-machines-0.3.md), two of 32 joiners were sealed while they started, a mass start overloaded the first shard, `changes/` and `probes/` took 6,300 GETs a second,
and membership traffic was 14.7 KB/s for each replica. 1,000 replicas did not start.

## Counts

A scratch driver counted the simulator's requests and messages: default settings, seed 1, once each. "Before" is 67b1b087. Starts have 32 shards and no load; steady fleets have one shard and 375 writes/s for each replica through the Java client.

| Figure | 100, before | 400, before | 400, after | 1,000, after |
| --- | --- | --- | --- | --- |
| Mass start: GETs of `members/` for each replica | 38 | 216 | 6.8 | 7.4 |
| Its requests to the first shard for each replica, in 33 s; at 1,000 in 21 s | 115 | 293 | 86 | 70 |
| Its gossip for each replica, KB | 140 | 598 | 459 | 1,296 |
| Until all are ready, s; at 1,000 with the CPU model | 2.3 | 2.3 | 3.6 | 6.0 |
| One join: GETs of `members/` | 52 | 518 | At most 20 | At most 50 |
| Idle: GETs of `probes/` a second | 1,025 | 4,089 | 635 | 1,068 |
| Idle: pings and acks, KB/s for each replica | 4.6 | 4.9 | 5.3 | 6.0 |
| Steady: GETs of `changes/` a second | 453 | 3,120 | 1,340 | |
| Steady: the history, $ for each million writes | 0.012 | 0.015 | 0.011 | |
| Steady: gossip, KB/s for each replica | 1.0 | 4.2 | 1.5 | |

The 1,000 started in the same instant, without a suspicion or a seal. A replica has at most one connection of its own to each member. The later idle figures include the five pings a second that follow a start.
The simulator has no peer keys, whose GETs were two for each pair of replicas.

## A joiner

A real replica on one core joined 400 stubs, which have the real transport and answer pings and table requests. One pinged it every 20 ms. Two runs each, alternately, on a shared machine:

| | Before | After |
| --- | --- | --- |
| From its announcement until it has reached all members, s | 8.4; 8.5 | 3.0; 2.5 |
| Start to ready, s | 5.2; 5.2 | **7.0; 6.6** |
| CPU in its first 14 s, s | 7.1; 7.1 | 6.3; 6.3 |
| GETs | 650; 668 | 90; 95 |
| Longest time between two acks, ms | 377; 456 | 365; 460 |

- **Before, it was ready with three quarters of its connections missing**, so its first requests opened them all at once. It is now ready afterwards, which misses the target of 6 s. The JVM's start and the warm-up fill the core for the first 5 s.
- **A ping cost two handshakes**, since an ack tests the advertised address. An empty ownership message opens one connection, which both sides then use. The others follow at five a second. Without those, all members would open one just when the replica is slow and they probe it.
- **32 handshakes at a time** replace a fixed rate, so a slow core takes longer and has no longer backlog.
- **The stalls did not change.** My guess was that handshakes cause them, but they are as long with half the handshakes, and the core is full with the warm-up. A machine of half the speed that loses half its time would exceed the second that monitors tolerate.
  A cold replica asks for more time in its acks, which does not help before the first. A standby has no keys, so monitors now give it 5 s more. The two seals were not reproduced on real processes.

## Peer keys

| Option | Verdict |
| --- | --- |
| The key in the member object's name | Release 0.2.0 rejects such a name |
| Spread the keys over the shards | As many requests, and no gain with one bucket |
| A second object, named by the certificate's hash | Two objects to publish, repair and delete |
| **From feature level 3 on, name the record by that hash, and list after 12 GETs in 10 s** | Serves a joiner. The members still read each joiner's key, so a start over a minute stays quadratic |
| **Send the hash with the gossip of a standby** | Serves the members. It counts only within the epoch of the connection, so a rotation still revokes it. The table above predates it |

60 real replicas in one JVM, started 0.4 s apart, made 3,672 GETs of peer keys before, 3,210 and 166 LISTs with the listing alone, and 1,933 and 54 LISTs with both changes; one run each.
A joiner still read the keys of its first 32 to 64 members, whose handshakes preceded the listing, and [400 real starts failed](../../bugs/fixed/membership/mass-start-overloads-first-shard.md#again-through-connections).

Now a start lists the keys at once, and every member update carries the keys of the last 10 s that its target has not got from that sender.
What remains are the reads by a joiner's eight overlay peers, through which its key enters the gossip.
Sending all known keys to each new overlay peer would replace the listing, but cost 60 KB for each change of the overlay at 1,000 replicas; that was not built.

Real replicas in one JVM on two cores, started 0.2 s apart. The cores are saturated at 70, so the probes and retries of slow replicas dominate the connections:

| Replicas | Runs | GETs of peer keys for each start, before | After | Most connections to the first shard, before | After |
| --- | --- | --- | --- | --- | --- |
| 25 | 1 | 17 | 5 | 361 | 331 |
| 50 | 1 | 26 | 7 | 496 | 400 |
| 70 | 3 | 45; 54; 61 | 13; 14; 23 | 2,166; 2,527; 2,728 | 1,830; 2,002; 1,625 |

Each start makes about one listing of the keys in both versions.

## The time of a restart

At 400 replicas a restart took 10.5 s (medians of 32): 5.4 s until it had opened the store, 7.9 s until it had joined, and 8.5 s until its warm-up had ended. The last 2 s are probably its handshakes.
Alone on one core, a start with its warm-up takes 5.1 to 6.3 s of CPU time, and 40 shards make it ready 0.3 to 0.9 s later than one does (three runs each).
So most of the time does not grow with the fleet: the warm-up shares a core that was slow and partly stolen. Ending it earlier would slow the first failover, and was not tried.

## Releases

Every replica read the member object of each silent member, 50 a second. One replica suffices to fence a member or to stop a rise, so each reads its eight successors.
In a large fleet the status page can therefore lack a member's release until their first ping, for up to 80 s at 400.

## Idle shards

Each replica probed each unused shard every 3 s, and the shards grow with the fleet. The interval is now 0.7 s times their number, and unchanged up to four. With 32 shards a request can meet a fault that a probe would have found up to 22 s later,
and the connection to an unused shard closes after 4 s, so its next request opens one. That latency was not measured.

## The history's ingest

Each of 16 partitions must read each interval object once: 1,370 GETs a second at 400 replicas.

| Change | GETs of `changes/` a second |
| --- | --- |
| None | 3,120 |
| Keep the sections that span a step in memory, and leave them out of the backlog | 3,190 |
| Keep them across the empty step that ends each pass, too | 3,060 |
| **And keep the maintainer** | 1,340 |

The wrong guess was that those sections caused the excess. The maintainer was the candidate with the lowest load class, and its ingest raised that class. So partitions moved at most polls, each new maintainer ingested at once, and one of two lost its put.
Candidates were chosen by index, so each join moved them too. From 64 members on they are chosen by hash, and the manifest names the member that keeps the partition. Keeping the maintainer without the sections was not measured.
Remembering the maintainer in each replica was rejected on paper: two views can each leave the partition to the other.

## Gossip

A change of a load class now travels without its member's identity: 4.2 to 2.9 KB/s at 400. It halved again with stable maintainers, in a build that also had changes to weights. It still grows with the fleet, since every member learns every change.

## What remains

[A start of 1,000 replicas that were short of CPU](../../bugs/fixed/membership/thousand-replicas-do-not-start.md) showed further terms, which are removed.

- Of the $0.065 for each million writes that 400 simulated replicas pay for logs and membership, segments are $0.035 and runs $0.010. [Both trade against latency](../store/cost.md), and are unchanged.
- The poll of `challenge` is one GET a second for each replica, all for one object.
- Each ping and ack repeats its sender's record, which is most of the 4.6 KB/s of an idle replica.
- The ingest's GETs are linear, but all in the first shard: 3,400 a second at 1,000 replicas by calculation.
