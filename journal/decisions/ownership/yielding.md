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

- **Order.** A replica advertises a claim, as a load class, 1 to 2 s before it gives up keys. Sealed logs and shed weight come first, then starved replicas, other claims and withdrawals, each by log id. One may start while those before it have under a fifth of the weight.
- **Capacity.** The peers' median delay is at most 10 ms. Their median load, plus the growth of their own work if the healthy members took all earlier claims, the drains and this one, is at most 75%. A starved replica skips the second test.
- **Return.** Above 80% or 10 ms a withdrawal ends. A replica that has sealed rejoins after 10 such seconds, and waits 1 to 32 minutes before another seal.

A replica whose requests fail, or whose clock is wrong, has no capacity to lose, so it seals without asking. Its sealed log counts against the others.
A withdrawal has no claim, since it must act within half a second and is undone without a handoff. The backlogs of the ring neighbors stand for claims there.

**Beside release 0.3.0.** It reads a claim as a withdrawal, so it avoids that member, and it passes the claim on as one; the member's own messages correct that for its peers. It reports no share of other processes, so all its load counts as its own. It still seals without asking.

## Options

| Option | Result |
| --- | --- |
| A new field for claims | Not built: 0.3.0 would drop it when it passes the advertisement on |
| `BUSY` as the claim | Not built: busy members that yield nothing would block later ones for good |
| Only the loads of members without a claim | Two of three simulated replicas still sealed. Hashing gives keys to the other paused one too, so its delay must count |
| Only the loads of joined members | In one of two real runs the other paused replica was still joining. The first sealed, and 68,812 attempts failed |
| CPU time alone as the load | The same run: a peer with a third of a core was saturated at 33%. The delay that its load does not explain now counts |
| The whole load grows with the move | On a shared machine the peers reported 65%, of which 30 were their own. Nothing would ever move in a small fleet |
