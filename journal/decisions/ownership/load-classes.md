# Load classes

## Problem

With HTTP through any replica and Zipf keys, 400 simulated reference machines at 150,000 writes/s got worse for as long as they ran. [The runs](../../measurements/simulated-scale.md) have the figures.
The median core is 67% busy with uniform keys, and the machines' speeds differ by a factor of three. Four loops followed from that.

1. Relays, stream writers and the history's maintainers were chosen by hash, so a slow machine got 11 to 50% of a core on top of its 90%.
2. It lowered its weight, which moved keys and not that work. Each change was flooded to 8 peers of every member, and made a new view there. The number of changes grows with the fleet, so this cost grows on each replica.
3. A saturated holder reads a sixth of its requests, and so asked for 5 relays where it needed 37. Once it had a backlog of 1.5 s, the senders and the relays both resent every forward.
4. With its peers above 80%, the holder of a hot key was not allowed to shed its other keys.

## Design

| Change | Why |
| --- | --- |
| A member advertises a **load class**: `SPARE` below 85% of its overlay peers' median CPU load, `BUSY` above 82% of a core and that median | Relative classes change for few members when the whole fleet's load changes. Equal machines advertise nothing |
| Relays are consecutive ranges of the members that are not busy | No member relays for two keys. A new view costs one pass over the members, where ranking them for 30 keys took 17% of the simulator's profile |
| A new stream opens on a spare member, and skips the writers that are known to be full | A move asks 48 candidates at most, and 1,000 replicas have 55 streams |
| Each partition of the history takes the lowest class among every 16th member | |
| A member that has just become busy keeps its weight for 6 s | That work leaves without moving a key |
| Load periods end on whole seconds of the wall clock. A load class is gossiped and published at most twice a second | The fleet shares one wave of gossip. A wrong clock costs only that sharing |
| A saturated holder starts with four times the measured relays, up to 32 | |
| A hot key's forward is resent after twice the key's recent round trip more than another's. Its pacing grows with the holder's queueing delay, up to 150 ms | A backlog no longer adds load |
| A holder that a dominant key saturates withdraws with its first reduction. Among 32 members or more it disregards its peers' load | Its callers' requests are a third of a core, and leave at no cost |

## Gains

The builds are cumulative, so the changes within one row have no figures of their own. Seed 1, one run each.

| Build | 100 replicas: p99 of the second 5 s of uniform; of Zipf keys, ms | 400 replicas, Zipf keys |
| --- | --- | --- |
| Before | 281; 195, and 126 after 20 s | 58 reduced weights and a p99 above 1.2 s after 15 s; up to 23,000 GETs a second |
| Load classes for relays and streams, whole seconds | 120; 125 | 46 reduced weights after 6 s |
| And the relay count, resends, pacing, withdrawal, the wait before a reduction, and slower gossip | | p99 344 ms after 24 s, with one holder still stuck at its full weight |
| And the peers' load disregarded, and the choice of maintainers | | p99 130 ms from 24 s on, with 31 reduced weights |

One key with 9,300 writes/s among 100 replicas, on a machine of 0.86 times the median cost: before, its writes were still refused after 9 s. Afterwards the fleet's p99 was 123 ms after 8 s.

## Real machines

Two runs on 100 one-core virtual machines had the changes above, and showed what the simulator lacks.

| Finding | Change |
| --- | --- |
| A replica's process had 16% of a core that was 41% busy; the rest was the network's tunnel. With Zipf keys the cores were 80% busy, and no forward was relayed | Load reports and classes use the higher of the process's and the machine's load. So does the choice of hot keys, while the holder has a delay |
| A holder that packets saturate can have under 30% of its core, and would seal its log as starved (from reading the code) | A holder with a dominant key is never starved |
| Hosts withheld 30 to 60% of a core for 5 to 20 s. With those and a cold start, weights changed 114 times and 72,000 keys moved without a fault. Their bracketed p99 was 490 ms, against 145 and 180 ms for drains and joins | Without saturation, a first reduction needs 20 s of delay. A delay of twice the peers' makes a member busy, since such a core looks idle |
| Membership traffic had doubled. In the simulator, slowly spreading classes made each of 400 members send its whole table every 2 s | The digest omits the class |

These changes have unit tests and simulated runs. Their gain on those machines is not measured here.

One of three real one-core replicas with 3,000 HTTP writes/s got a tenth of its core, in one run on a busy machine. It sealed its log after 3 s, and the p99 of single seconds reached 6.6 s.
From 11 s on it was below 150 ms, and from 30 s on 79 to 102 ms. A replica that is slowed without a backlog now keeps its keys 17 s longer, which was not measured.

## Not chosen

- **Advertising the CPU load itself, in steps.** Every member would change it with the fleet's load, and each would receive 8 copies of 1,000 records.
- **Preferring the least loaded relays.** Relaying raises their load, so the set would rotate for ever.
- **A grid of relays for all forwards.** With 20 by 20 members and 20 ms of pacing, a packet would have 1.8 forwards, for twice the hops (calculated).

## Limits

- With the simulator's 50 µs for each forwarded write, a key with 9,300 writes/s exceeds a machine of 1.3 times the median cost, and stays there. Its writes wait for seconds or are refused.
  Callers that retry after 50 ms then raised the median core of 50 replicas from 48 to 91%. That cost is an estimate: real replicas on a fast machine needed under 12 µs in batches.
- Among 40 replicas, a step to 9,000 writes/s on one key recovers in 4 s with or without these changes. Its first 2 s have a p99 of 1.7 s against 1.3 s, and the later ones 132 to 149 ms against 160.
- Wrong guess: that the weights' transient explained the GETs. Most were reads of stream segments, for the logs of saturated holders.
