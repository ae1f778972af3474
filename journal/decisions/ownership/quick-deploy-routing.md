# Routing in a deploy that outruns its joins

## Problem

With 16 replicas on one machine, 15,000 writes/s and a restart every 4 s, the fleet's p99 was 85 ms at first and grew with each restart to 200 to 360 ms
(2622205e, one run). The run counted 158,188 moves by drains and none by joins.

A drain takes 13 s, so three always run. Their deadlines use each successor's whole pace, and joins get none. Restarted replicas receive their keys through later drains,
and stay `joining` until the deploy ends. After one pass no member is joined, so each first attempt started at the key's third member and climbed from there.
A replica's event loops spent 0.27 to 0.5 ms on each request in its first 20 s, so the hops were a large part of the machine's load.

## Options

| Option | Forwards for each write at the peak | Cost |
| --- | --- | --- |
| Start at the third member | 1.57 (simulated) | |
| Give joins a share of the pace | About 0.75 (estimated) | 26% more moves (calculated), on cores that are already over the pacer's target |
| End a stalled join | 0 for moved keys | A head read and a forward for the others, about half of all |
| Descend from the best member | About 0.6 (estimated) | A new joiner forwards its whole share; earlier releases and clients climb |
| **Skip members that have never been the key's target** | 0.81 (simulated) | A start time in the member record |

A member receives a key only as its target. If a target with a higher score has run since before the member started, the member has never been that target.
The start times come from different clocks and precede the standby, so they must differ by 2 s. A wrong skip costs a head read at the target, like any holder below the third member.
The previous release would drop the field, so it is 0 below feature level 3, and routing is then unchanged.

## Result

`simulate --deploy 16 --seed 1 --restarts 20 --restart-interval 4s --keys-per-replica 1000`, once each, with Java clients and one-core machines:

| | Forwards for each write at the peak | Writes with two or more | p50 | p99 | Slowest |
| --- | --- | --- | --- | --- | --- |
| Before | 1.57 | 65% | 66 ms | 301 ms | 1.6 s |
| After | 0.81 | 20% | 62 ms | 313 ms | 1.1 s |

The median joiner's core fell from about 75% to 50% busy. **The simulated p99 did not move**, so the hops are not its cause there.

## Open

The rule and the permits continue in [deploy-tail.md](deploy-tail.md).

With 16 restarts and the same seed, nearly all writes over 200 ms came from one event. A writer drained, and the new stream opened on the first member in rendezvous order.
That member had restarted first, held twice its share of the keys, and was slow for 3 s. A member with a busy core should probably refuse to open a stream.
This no longer shows, so it is no known issue. Now that members are ranked by their load class, seeds 1 to 8 of the command above have one write over 300 ms in 5.4 million, and p99s of 88 to 117 ms. Which change ended it was not traced.

`simulate --deploy 8 --seed 2 --keys-per-replica 1500 --rate-per-replica 100 --restarts 16 --restart-interval 3s` has most replicas out at once. No write failed, but the slowest took 11.4 s before this change and 12.2 s after it.
Nearly all long steps of a takeover with a waiting call were waits for a permit, most often with 189 to 191 of the 192 in use. A head read that only finds the holder needs such a permit, and the grants of drains can hold them all.
