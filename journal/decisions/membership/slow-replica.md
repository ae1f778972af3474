# A replica that is too slow after a mass failure

## Problem

At 399 replicas, after a third was killed, a few survivors on the slowest hosts stayed saturated for minutes, and promise 5
was violated ([scale.md](../../measurements/scale.md)). Their JVMs got 13 to 17% of the core, and the network stack took the rest. Their
store requests timed out and were sent again. They still committed, so no monitor sealed them.

It reproduces on 102 one-core machines with 510,000 keys and 38,250 writes/s: kill every third replica, while six survivors
share their core with one or two busy loops.

## Options

One run each. The first second is that after the kill; its writes are those to the dead replicas' keys.

| Build | First-second p99 | Slowest write | Median survivor saturated for | GET per moved key | Self-seals |
| --- | --- | --- | --- | --- | --- |
| 7fee4aa | 12.3 s | 34.9 s | About 20 s | 1.60 | |
| Adaptive slots, and offers sent ahead | 4.0 s | 7.2 s | | 0.96 | |
| Also a self-seal after a wait of 3 s | 5.9 s | 8.5 s | About 13 s | 1.20 | 3 |

The first two changes were measured only together. In the simulator, which has no CPU time, sending offers ahead by itself
took the lookups for 4,900 keys from 2,184 to 1 (`LargeFleetScenarioTest`).

- **Adaptive slots.** 128 takeovers with two reads each, on a machine that completes 100 requests a second, queue for
  about as long as the 3 s timeout. The bound now follows the median head read. A rule that halves on any slow request was
  rejected on paper: one slow shard in 38 would throttle every replica.
- **Offers ahead.** A survivor gets 187 requests a second for keys that it does not hold yet, so demand reached 70% of them
  before the paced offer did. Each then cost a lookup and the reads of the runs. The recoverer reads the whole log anyway.
- **Self-seal.** The replica compares its wait for a slot with that of its peers. A planned drain was rejected, since
  the saturated machine would have to do the work of 5,000 handoffs.

## At 400 replicas

The load was the reference load. Runs A, C and D had the same faults: six restarts, two crashes, a pause, a partition of three, and 133 kills.

| Run | Commit | Change | After the 133 kills | Other |
| --- | --- | --- | --- | --- |
| A | a23c950 | The three above, with the self-seal after 5 s; prefetch hints | The self-seal cascaded from 266 members to 71. 518,093 writes failed | One replica stalled from the partition on. One drain took 11.5 s, with writes at 5 s |
| B | 050a3e7 | No self-seal. In a mass recovery clients linger, acknowledgements are delayed, and no hints are sent | First-second p99 11.7 s; none failed | 45 s long, with no other fault |
| C | acb0b7c | Lingers towards a slow replica, no hints in a large fleet, a window for drains, 150 s for a join | 11.3 s; 10,335 failed, on one replica that had rejoined 40 s earlier | One replica stalled for 9 and 22 s. One ran out of heap in the cold start |
| D | 96b6101 | Fingers, table exchanges, withdrawal of a joiner, 60 s for a join again | 10.5 s; none failed; `check` passed | No stall |

Each run changed several things, so their separate gains are not known. Every total that was read back was right, in A too.

- **The lowest log id was everyone's finger.** A finger's position was a signed hash, and log ids are positive. So half of all fingers
  wrapped to the first member of the ring, which 94% of the fleet then pinged every second and sent its gossip. When it was sealed
  as slow, the next lowest took its place. The heap histogram of the replica that ran out in C had 1.7 million member records, from queued
  table exchanges. The stalled replicas of A and C had twice the packets of any other even when idle, and C's had the lowest id. The stalls,
  false seals and exhausted heaps of the earlier series fit this, but were not checked against it. `OverlayLoadTest` now bounds the senders per member.
- **Packets, not requests, are the cost.** A survivor's core handled about 10,000 TCP segments a second, and steady load with a third
  missing needs about 6,700. A request that waits 200 ms shares its frame with about two others.
- **A joiner has every member as a client**, since requests reach it through the previous owners. In C a slow one refused 676,000 requests in
  100 s. It withdrew in D, after 6 s.

## Offers before lookups

After run D the slowest hosts still needed 40 s to catch up. Counters showed that a third of all takeovers still made a lookup and read
their own ranges. The recoverer listed a log in 50 slices with a timer between them, and sent one batch per tick, and a saturated replica's timers wait for its
whole backlog. So the load that offers would have prevented probably delayed the offers.

One run each; the counts are the median survivor's, in the half minute after the kill. All builds after the first also have
[fewer packets per message](peer-transport.md).

| Replicas | Build | Lookups | GET | First-second p99 | Slowest write | Fleet p99 below 1 s after |
| --- | --- | --- | --- | --- | --- | --- |
| 102 | facfe4f | 856 | 4,123 | 4.2 s | 10.4 s | 10 s |
| 102 | No slices, no wait for a tick, and a takeover awaits its offer for 3 s (76fbc43) | 117 | 2,942 | 4.2 s | 4.8 s | 4 s |
| 400 | Also two batches instead of five, acknowledgements after up to 9 s, and no wait after an offer without records (794bea1) | 25 | 2,722 | 4.1 s | 5.6 s | 5 s |

In the last run one generator of 20 missed the start, and one of the two histories was not checked, since its recorder had not finished. The other passed, with promise 5 tested
11 s after the kill. In the simulator the wait by itself takes the lookups for 2,000 keys from 684 to under 20 (`LargeFleetScenarioTest`).

A takeover that waits keeps its slot, and so leaves the core to the recoverer on the same machine. What remains is one read and one put of each head. A survivor's profile is flat: 15% signing, 21% sending requests, 16% receiving.

## Choice

Adaptive slots, offers ahead that takeovers wait for, and the lingers. Only a replica that joined within 60 s before a mass recovery seals itself: that returns the fleet to
a state that it has been in, and the joiners are at most an eighth of it. An older replica that is too slow keeps its keys, and catches up.

## Wrong guesses

- That the self-seal would be the fix. With it the result at 102 replicas looked like a success, and only the run without it showed that the
  other two changes had done the work.
- That a comparison with the peers excludes a cascade. At 400 replicas a fifth of the survivors waited 5 s while most of their peers did not, and
  each seal moved 7,500 more keys. A closed-loop sweep over cold keys had already sealed six, and a reviewer had shown false seals in a partial
  store outage. The rule is in a23c950, and with that reviewer's fix in ae2f0f5.
- That the stalled replicas were merely on slow hosts. Two series of runs bounded probes, retries and bypasses on that assumption. The packet
  count of an idle replica, sampled for the first time here, gave the cause.
- That the replica which stalled in A was a slow joiner, which led to the 150 s in C. That doubled the packets of every joiner for 90 s more.
