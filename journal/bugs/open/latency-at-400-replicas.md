# Latency at 400 replicas with HTTP and Zipf keys

[The run at c0f3bc44](../../measurements/separate-machines-0.4.md) had exact totals. But its steady p99 was 225 ms, and its handoff p99 7.9 s, against targets of 110 and 130 ms. [The profile](../../measurements/where-the-time-goes.md#400-replicas-on-separate-machines-c0f3bc44) has the causes.
[A later run at half the load](../../measurements/separate-machines-0.4.md#400-replicas-at-half-the-load-at-9d07fb00) had 182 and 582 ms, without one saturated generator.

| Cause | Change since | State |
| --- | --- | --- |
| Starved replicas kept their keys for 9 to 16 s | [The yield rule](../../decisions/ownership/yielding.md) seals a saturated holder of a large fleet | At most 4.1 s in the later run |
| A handoff waited for its release | [The early end of a round](../../decisions/ownership/early-end.md) | Measured on 16 replicas |
| Writes pass machines with stolen time | None: [a repeated forward would gain 5 ms](../../decisions/ownership/forward-tail.md) | Open |
| After the loss of a third, writes wait for takeovers | [Cheaper takeovers, and waiting writes first](../../decisions/ownership/takeover-cpu.md) | **Worse in the later run: 14 s**, mostly for hot keys |
| After a pause, 391 successors read one log from one shard | Whole runs are read once | 1.4 s in the later run |
| A restart takes 10 s, and a join 110 s | None for the start, which is mostly the warm-up | Open |
| The first shard has all of `changes/`, and was 57% busy against 20% | None | Open |

[An early build of 0.3.0](../../measurements/separate-machines-0.3.md) had 340 ms and 4.9 s. Its tail came from 65,949 moves by weight, hot keys, and joiners that were sealed while they started;
[dominant-keys.md](../../decisions/ownership/dominant-keys.md), [withdrawal.md](../../decisions/ownership/withdrawal.md) and [fleet-size.md](../../decisions/membership/fleet-size.md) have those changes.
