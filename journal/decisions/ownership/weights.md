# Weights

## Problem

Placement gave every replica the same share of the keys, whatever its size or speed.

## The score

A member with weight `w` and hashed score `u`, scaled to between 0 and 1, gets `w / -ln(u)`. Its share of the keys is then proportional
to `w`, and a change of `w` moves keys only to or from that member.

A logarithm for each member was the reason for [having no weights](rendezvous-hashing.md): it costs 7 times the lookup. But the function grows with `u`,
so members of equal weight compare by their hashes alone. A lookup finds the best member of each distinct weight, and compares only those by logarithm.
A uniform fleet computes none, and has exactly the placement of release 0.2.0.

A weight is part of the member's **advertisement**, which has a revision and merges like the member's state. No advertisement is published below feature level 3.

## A replica that lowers its own weight

A replica with a tenth of a core kept its keys, and held the p99 of three replicas at 497 ms. An [earlier rule](../membership/slow-replica.md) sealed such replicas, and cascaded from 266 members to 71.

**The signal** is the wait of an empty task on the protocol thread. CPU time would miss a quota, a stolen core and the kernel's work on packets. Acks carry each peer's value, so the comparison needs no message of its own.

| Risk | Mechanism |
| --- | --- |
| The whole fleet is overloaded | A replica sheds only while its peers have a low delay and spare CPU. It takes its weight back once they are as slow |
| A cascade | All members together shed at most an eighth of the weight. Nobody sheds while a log is sealed, or while many peers would shed in the same second |
| Oscillation | The weight stays between delays of 2 and 8 ms. Each rise that ends in an overload doubles the wait for the next |
| A hot key takes its overload to each next holder | The holder pins it, and sheds only the other keys |
| A load balancer still sends its share | At an eighth of its weight the replica reports that it is not ready |

### Simulated

The stream's writer gets a tenth of its reference core, with 375 writes/s for each replica. One run each; p99 in ms.

| Fleet | First 5 s | 15 to 20 s | 30 to 40 s |
| --- | --- | --- | --- |
| 3 replicas, Java client, handoffs only | 20,054 | 20,054 | 20,054 |
| The same, with the seal of a starved replica | 8,286 | 105 | 90 |
| 8 replicas, Java client | 4,167 | 96 | 91 |
| 8 replicas, HTTP | 11,296 | 108 | 109 |

`SlowReplicaFleetTest` also has a fleet in which every replica is overloaded for 20 s: no weight changes.

### Real processes

Three replicas on one core each. One is given nice 10 beside a busy loop, which leaves it 10 to 17% of its core. The figure is the median of the p99 of each second, about 30 to 45 s later.
The pairs at 3,000 writes/s ran at the same time on separate cores.

| Load | Adaptive | `--fixed-weight` | Changes of the weight |
| --- | --- | --- | --- |
| HTTP, 3,000 writes/s | 94; 92 | 203; 194 | 4; 2 |
| Java client, 3,000 writes/s | 108 | 126 | 1 |
| HTTP, 1,125 writes/s, shared machine | 106 | 105 | 4 |

**The moves cost latency.** Over the whole 50 s the p99 was 885 ms with weights and about 600 ms without, with HTTP at 3,000 writes/s. Single seconds after the first 30 s still reached 356 and 975 ms.
The probable cause is that a key's new preferred owner looks its holder up in the store until the key has moved, and that the slow replica also does the work of the releases.

With all three replicas at 1.3 to 6.7 times their capacity for about a minute, no weight changed and no log was sealed, in three runs.

### What failed

- **Handoffs alone.** At three times its capacity a replica never reached the grants behind its backlog, and moved 24 of 4,991 keys in two minutes. It now seals its log once, and asks a peer to do that too.
- **An ordinary timer for the samples.** It waited in the same backlog, so the seal took about 15 s. The timer is now urgent, and only the probe waits.
- **Restoring readiness first.** A load balancer's share returns all at once, and each trial gave a p99 of 2.3 s for 30 s. It now returns last, after all keys.
- **Pinning by served requests.** A flooded holder answered so few that it did not pin the key. Arrivals count now.
- **A threshold of 20 ms.** A real replica with 11% of a core stayed below it, with a p99 of up to 209 ms.

### Limits

- Three simulated replicas with HTTP did not recover in a minute, since two lack the CPU for that load.
- A hot key stays on a slow machine that has a whole core.
- A replica that is overloaded by its stream's group sheds keys too, although the group's move would have sufficed.
