# Withdrawal before weights

## The model

`simulate --deploy N --entry http --distribution zipf_sample --stolen-time 0.1` adds two things to the [CPU model](../testing/simulated-cpu.md), whose machines already differ in speed.

- Each host withholds 30 to 60% of its core for 5 to 20 s, during a tenth of the time. The depth and the duration were measured; the tenth is a guess.
- The keys are evenly spaced ranks of the 400 replicas' distribution, from the hottest. That key then has a fifth of the writes at 100 replicas and 6% at 400, so it is reported separately.

## Problem

With 100 replicas, seed 1, and 0.7 times the reference costs (a median core of 58%), three or four replicas were saturated at any time. Of the writes to other keys than the five hottest that took over 300 ms:

| Holder or entry replica | With weights | `--fixed-weight` |
| --- | --- | --- |
| The holder was over 90% busy | 2,501 | 6,588 |
| Only the entry replica was | 3,554 | 6,764 |
| Neither | 459 | 182 |
| p99 of all writes; writes over 1 s; moved keys | 292 ms; 1,824; 11,268 | 321 ms; 46; 0 |

So weights gained almost nothing, and made the far tail worse. A replica's own keys are a quarter of its load: the rest is its share of the HTTP requests, which it forwards.

## Design

A replica whose timers are over 8 ms late four times in a row turns unready for 20 s, and keeps its keys. Weights wait 6 s for the effect.
Its stream's group leaves too, and relays avoid it.

| Risk | Mechanism |
| --- | --- |
| A load balancer checks every 2 to 10 s | Answers have `x-envoy-immediate-health-check-fail`, on which Envoy fails the host at once, and they close their connections. No real Envoy was run |
| The whole fleet withdraws in the same half second | At most one of the four ring neighbors may have a backlog, which their acks show within 200 ms. Gossip then bounds the share at a fifth |
| The others cannot take the requests | It needs a peers' median of at most 70%, and ends above 75% |
| A slow machine returns to the same backlog | A recurrence doubles the duration, up to 320 s |

**The benchmark changed too.** Its HTTP generator asked `/readyz` only after a refusal or a silence. It now obeys that header, and probes every 2 s. Its figures therefore stand for a load balancer like Envoy.

### Stolen time on real machines

In a run with 32 replicas, five had lost 40 to 65% of their cores for long periods. They looked 40% busy. A write that entered there waited for 4 to 7 ms on average, against 0.6 ms elsewhere, and only 8 to 19% of them for over 8 ms.
No rule above sees that, and such a replica could be selected as the least loaded. `StolenTimeDetector` therefore smooths the delay over about 4 s. Above 4 ms at a moderate load, the replica is `BUSY`, withdraws and assigns its dominant keys.
That has run only in the simulator, with pauses of 60 ms.

## Results

64 simulated replicas with stolen time, 0.62 times the reference costs, 40 s, one run each. The figures are of all keys but the hottest.

| Seed | Build | p99, ms | Writes over 150 ms | Moved keys |
| --- | --- | --- | --- | --- |
| 1 | Before | 142 | 7,311 | 0 |
| 1 | With withdrawals and [pins](dominant-keys.md) | 102 | 75 | 1 |
| 2 | Before | 727 | 123,860 | 1,187 |
| 2 | With pins; the load balancer ignores withdrawals | 122 | 4,796 | 0 |
| 2 | With pins and withdrawals | 101 | 1,387 | 0 |

With 400 replicas, their own Zipf keys (50 for each replica), no history and 0.7 times the costs, the p99 of seconds 16 to 40 was 118 ms. No key moved, and 22 to 44 replicas were withdrawn.
The load began as one step, and the hottest key needed two moves and 14 s to reach a fast machine, with 52,000 refusals. An earlier build, with a bound of an eighth, had a p99 of 600 to 970 ms from second 30 on. That was not traced; the bound is the suspect.

After the loss of a third of 48 replicas, the first second's p99 was 1,217 ms before and 1,191 ms after.

## Not changed

- **The pace of a reduction.** A key already serves until its successor has granted it. Its writes were slow because of the holder's backlog, which every step of the move waits in, and a slower pace would prolong that.
- **Weights stay automatic.** They are the only remedy with Java clients, in fleets below 8 members, and for a core that stays short after the withdrawal.

## What failed

- **Withdrawing for any backlog.** In 3 of 500 seeds an almost idle replica stayed unready after a fault. It now needs 100 forwards in about 2 s, which also excludes fleets with Java clients.
- **Staying withdrawn beside busy peers.** After the loss of a third, that raised the p99 of seconds 4 and 5 from 141 to 220 ms. With the early end it is 143 ms.
