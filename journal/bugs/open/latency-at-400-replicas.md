# Latency at 400 replicas with HTTP and Zipf keys

[One run](../../measurements/separate-machines-0.3.md) had exact totals and no failed write. But its steady p99 was 340 ms, and its handoff p99 4.9 s, against targets of 110 and 130 ms. At 100 replicas the same load had 128 and 170 ms.
The simulator now reproduces the refusals, the handoff tail and the moves by weight, and [dominant-keys.md](../../decisions/ownership/dominant-keys.md) and [withdrawal.md](../../decisions/ownership/withdrawal.md) remove them there (`UnevenFleetTest`).
That run's raw logs are lost, so it is not proven that it had those causes. Its report and counters showed:

- **Moves without a restart make the handoff tail.** Drains and joins had 399 and 475 ms. The logs have 181 changes of a weight, and 65,949 keys moved for that or for a seal during the deploy.
- **Refusals came in two bursts**, at seconds 32 to 36 and 106 to 111 of the run, with a fleet p99 of up to 1.5 s. A move of a hot key is the suspect.
- **Two of 32 restarted replicas were sealed as suspected while they started.** They joined again, up to 27 s after their start. A joiner on one core opens 399 TLS connections.
- **Streams changed often:** 1,601 grants and 6,651 fallbacks in 310 s. In a later run of 32 replicas, [nine tenths of them preceded the measured period](../../decisions/commit/busy-writer.md#where-the-fallbacks-come-from).
- **Membership traffic was 14.7 KB/s for each replica**, five times that at a7c3233. Weights and load classes travel with it.
- **The first shard was the busiest**, at 67% against a median of 20%. It has all of `changes/`, which took 3,400 GETs a second. `probes/` took another 2,900.

[fleet-size.md](../../decisions/membership/fleet-size.md) has the later changes for joiners, membership traffic and the first shard.

**None of these changes has been measured on 400 machines.** On [100](../../measurements/separate-machines-0.3.md#runs-f-to-h), the handoff p99 was 274 ms, and [the tail was on machines with stolen time](../../measurements/where-the-time-goes.md#what-stands-in-the-way).
