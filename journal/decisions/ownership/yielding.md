# One rule for yielding load

## Problem

A replica gave up load under three sets of rules, each with its own bounds.

| What | Share of the fleet | Peers' CPU | Phase | Simultaneous ones |
| --- | --- | --- | --- | --- |
| [Requests](withdrawal.md) | A fifth; all returned above a quarter | 70%; returned above 75% | Joined | Backlogs of ring neighbors |
| [Weight](weights.md) | An eighth | 80% after the move | Joined for 30 s | An eighth of the peers overloaded |
| [Its log](../membership/health.md) | None | Not asked | Any | Not considered |

So [two of three replicas sealed onto the third](../../bugs/fixed/membership/mild-fault-seals-majority.md), [a starved joiner kept everything](../../bugs/fixed/ownership/starved-joiner-never-sheds.md), and [the last replica stayed unready](../../bugs/fixed/ownership/last-replica-stays-unready.md).

## Design

The three controllers still decide what a replica should give up. `YieldRule` alone decides whether it may.

- **Order.** A replica advertises a claim, as a load class, 1 to 2 s before it gives up keys. Sealed logs and shed weight come first, then starved and saturated replicas, other claims and withdrawals, each by log id. One may start while those before it have under a fifth of the weight.
- **Capacity.** The peers' median delay is at most 10 ms. Their median load, plus the growth of their own work if the healthy members took all earlier claims, the drains and this one, is at most 75%. A starved or saturated replica skips the second test.
- **Return.** Above 80% or 10 ms a withdrawal ends. A replica that has sealed rejoins after 10 such seconds, and waits 1 to 32 minutes before another seal.

A replica whose requests fail, or whose clock is wrong, has no capacity to lose, so it seals without asking. Its sealed log counts against the others.
A withdrawal has no claim, since it must act within half a second and is undone without a handoff. The backlogs of the ring neighbors stand for claims there.

**Beside release 0.3.0.** It reads a claim as a withdrawal, so it avoids that member, and it passes the claim on as one; the member's own messages correct that for its peers. It reports no share of other processes, so all its load counts as its own. It still seals without asking.
It also makes no claims, so below feature level 4 no weight falls while over an eighth of the peers are overloaded, as in 0.3.0.

## Options

| Option | Result |
| --- | --- |
| A new field for claims | Not built: 0.3.0 would drop it when it passes the advertisement on |
| `BUSY` as the claim | Not built: busy members that yield nothing would block later ones for good |
| Only the loads of members without a claim | Two of three simulated replicas still sealed. Hashing gives keys to the other paused one too, so its delay must count |
| Only the loads of joined members | In one of two real runs the other paused replica was still joining. The first sealed, and 68,812 attempts failed |
| CPU time alone as the load | The same run: a peer with a third of a core was saturated at 33%. The delay that its load does not explain now counts |
| The whole load grows with the move | On a shared machine the peers reported 65%, of which 30 were their own. Nothing would ever move in a small fleet |

## Saturated replicas first

32 simulated replicas with HTTP, 0.7 times the reference costs, 600 keys each, stolen time for 15% of the time, and 8 restarts 5 s apart. Odd seeds have Zipf keys. One run each; the design was chosen on seeds 1, 2 and 4.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Separate rules: write p99 of the deploy, ms | 116 | 225 | 154 | 146 | 227 | 265 | 254 | 143 |
| One rule, with all withdrawals of one rank | 261 | 227 | 121 | 147 | | | | |
| A saturated replica first | 131 | 124 | 121 | 127 | 104 | 150 | 112 | 106 |
| Separate rules: writes over 300 ms | 1 | 2,357 | 3,792 | 3,041 | 2,112 | 7,054 | 4,775 | 4,613 |
| A saturated replica first | 223 | 833 | 894 | 861 | 88 | 1,001 | 153 | 185 |

I had expected the gain from the joiners' withdrawals, but those alone gained nothing. Replicas with delays of 50 to 300 ms stayed ready for three reasons:
members with a delay of 5 ms had used up the fifth; the median of eight calm peers was a few percent too high; or two ring neighbors had withdrawn, which counted as their backlogs.
A replica with a mean delay of 50 ms now ranks as starved, and a neighbor that has advertised its withdrawal counts only in the share.

## What the rule does not fix

It limits what leaves, and adds no diagnosis. These stay open, and it was no attempt at them: [faults with no better peer in reach](../../bugs/open/shared-faults-stay-ready.md),
[a root that nobody can put](../../bugs/open/root-that-nobody-can-put.md) and [a late 413](../../bugs/open/late-413-seals-replicas.md).
