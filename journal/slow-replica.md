# A replica that is too slow after a mass failure

## Problem

At 399 replicas, after a third was killed, a few survivors on the slowest hosts stayed saturated for minutes, and promise 5
was violated ([scale.md](scale.md)). Their JVMs got 13 to 17% of the core, and the network stack took the rest. Their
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

## Choice

All three, with the self-seal after 5 s. It gained nothing in this experiment, but it is the only one that bounds the outage
behind a machine that never catches up. It is off in fleets of up to 64.

## Wrong guesses

- That the self-seal would be the fix. With it the result looked like a success, and only the run without it showed that the
  other two changes had done the work. At 3 s it sealed replicas that would have caught up as quickly.
- That a comparison with the peers excludes false seals. A closed-loop sweep over cold keys collects its whole window at the
  slowest replica, and sealed three at the 3 s threshold. A reviewer also showed that a partial store outage fills the replicas'
  slots at different times, so that the first saw idle peers: 8 of 74 sealed themselves.
