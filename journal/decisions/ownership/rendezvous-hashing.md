# Rendezvous hashing per key

## Problem

Every replica and client must compute the same owner for a key from a list of members alone. A
membership change should move few keys, and should spread them: if the 5,000 keys of a dead replica
went to one neighbor, that core would do all takeovers.

## What the research means here

The figures in this table are from the research notes that came with the design, and were not repeated.

| Finding | Consequence |
| --- | --- |
| Per key, 2 million keys on 400 members balance within 4%. With 4,096 fixed shards the fullest member has 2.15 times the mean | No shards. Rounds are per key anyway, so a shard table would save nothing in the store |
| One death sends 5,091 keys to 399 successors, at most 24 to one | Recovery is parallel by construction. The limit is the read of the dead log, not a successor |
| A lookup costs 0.6 us at 400 members and 1.9 us at 1,000 | A linear scan over a `long[]` fits a 10 us write path. No tree variant and no cache |
| XOR of two hashes with no final mix gives a member 6 times the mean | The SplitMix64 finalizer follows the XOR |
| Weights cost a logarithm per member, 7 times the lookup | No weights at first. [They now cost](weights.md) one logarithm for each distinct weight |

The hash only names a preferred owner. Two views may name two owners, and fencing in the store decides.

## Choices

The score uses the replica's name, not its log id, so a restart or a rejoin gets the same keys back.
The monitor ring uses the log id, which is random, so replicas with adjacent names, which often share a
machine or a zone, do not monitor each other.

`ViewTest` pins vectors that were computed outside Java, with the C implementation of XXH3 and a few lines of
Python. It also asserts that 2 million keys on 400 members are within 6% of the mean; the standard
deviation of an ideal hash is 1.4%.

## Limit

This balances key counts, not bytes or traffic. One hot key stays on one replica.
