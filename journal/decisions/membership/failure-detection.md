# Failure detection: fast seals, and none without a fault

## Problem

Writes must resume 0.75 s after `kill -9` and 2 s after a pause, of which the takeover needs about
0.35 s. No replica may be sealed under overload, in a store outage, or because a first packet took seconds.

## Choice

A silent member is only a suspect. The evidence for a seal is a root that does not advance although
its writer has a reason to advance it, over time in which the monitor's own commits succeed. Timeouts
count ticks of 100 ms, so a monitor's own pause counts as one tick.

## The gap in the plan: an idle replica has no reason to commit

The plan had a replica advance its root when it misses its monitors. That protects it only from monitors
that it knows. A replica that starts behind a firewall lists the fleet, hears nobody, and sees idle
roots, which is exactly what a cold start after a power loss looks like. It would seal the whole fleet.

| Option | Cost per replica | Verdict |
| --- | --- | --- |
| Idle replicas commit once a second | 1 PUT/s, $13 a month (calculated) | An idle replica should write nothing |
| A longer wait for members that were never heard | None | Only postpones the seals |
| Poll one `challenge` object, and commit when it changes | 1 GET/s, $1 a month (calculated) | Chosen |

The challenge names its sender, so the fleet also learns of a member that it cannot hear, and the
partition rule then removes that member. The price is a wait of 2 s instead of 0.8 s for members that
are not established neighbors, which a cold start under new names and a mass failure pay.

## What each guard gains

Each guard was removed by itself, and its scenario run with 20 seeds.

| Guard removed | Scenario | Seeds that fail |
| --- | --- | --- |
| Challenge | A replica starts behind a firewall | 20 |
| Challenge | First packets take up to 3 s | 4 |
| 7 s wait while the store is impaired | Throttling of 10% to 90% of requests | 20 |
| 7 s wait while the store is impaired | Total outages of 1, 5 and 15 s | 0 |
| The short wait needs half of the peers to answer | Every peer refuses one replica | 13 |
| The wait extension that a slow replica asks for | Stalls of a cold or starved replica | 20 |

I expected the end of an outage to need the long wait. It does not in that scenario; counting only
healthy time is enough. Random throttling needs it.

## Failures and wrong guesses

- **A cold JVM stalls for longer than I allowed.** With four replicas pinned to one core each, on a
  machine at load average 78, one was sealed during its first burst of writes and needed another 1.8 s
  to notice. A longer wait for everyone would miss the 2 s target. Now a replica asks for more time in its
  acks, while it is cold and after a stall. Three later runs of the same overload, at load averages of 34 to 91, sealed nobody; one run before the change is too few to show a rate. A stall that comes without warning and lasts
  more than about 1.2 s still looks like SIGSTOP, and is sealed.
- **A refusal is not proof of death.** A firewall that rejects one link caused a seal in 9 of 20 seeds: a relayed ack
  cleared the refusal, and the next direct ping set it again before the route had switched. A relayed ack after
  a refusal now switches the route at once.
- **A killed process can still commit once,** because its last put is in flight. The short wait therefore
  accepts one advance of the root.
- **Seals are counted twice** when two monitors race, since both write identical bytes and each reads
  them back as its own. Staggering the monitors keeps that to between 2% and 16% of seals in the simulator.
  A nonce in the root would make the count exact, but a seal changes only the state.
