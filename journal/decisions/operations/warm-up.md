# A warm-up that fits into the start

## Problem

With default settings the handoff p99 was 0.5 to 1.2 s. The optional warm-up fixed that, but took 5 s on one core, and a
start may take 3 s. Except for the [result](#result), the figures are from a shared machine with a load average of 13 to 50, on which the same start
varied by a third.

A profile of a cold joiner on one core, in its first two seconds under 375 writes/s: the core was full, 39% of it in the
compiler and most of the rest in interpreted Vert.x and Netty code. Class loading and lambda linkage were under 3%, since
the archive covers them. Slow answers made the client and the store adapter open more connections, which cost more CPU.

The JVM compiles a method after about 256 calls. Interpreting 256 requests cost about as much as compiling their code,
1.2 s each. The old warm-up also had to compile an emulator and a load generator that the replica never uses.

## Choice

Two temporary replicas serve 56 requests on 12 keys, and one drains. Their store is a map behind the ledger's own HTTP
server library, and the load comes from the store adapter's HTTP client, so nearly all compiled code is kept. On one core
the launcher lowers the thresholds of the libraries' and the project's packages to 32 calls. The temporary replicas close,
and the compiler works off its queue, while the real replica waits for its store.

Six replicas on one core each, 30,000 small keys, 2,250 HTTP writes/s, back-to-back restarts, one run each. The handoff p99
is the larger of `handoff` and `bracketed_handoff`. The last three rows include the [paced drain](../ownership/handoff.md#pacing-the-drain).

| Warm-up | Handoff p99, ms | Fleet p99.99, ms | Starts, s | Longest drain, s |
| --- | ---: | ---: | --- | ---: |
| None | 1,122 | 1,458 | 1.3 to 1.5 | 5.6 |
| 150 requests, default thresholds | 207 | 260 | 2.4 to 3.4 | 6.0 |
| 150 requests, 32 calls | 213 | 258 | 2.6 to 3.4 | 3.9 |
| The same, inlining up to 10 bytes | 291 | 381 | 2.2 to 3.0 | 4.1 |
| 120 requests, 32 calls | 199 | 465 | 2.8 to 4.2 | 4.9 |
| 56 requests, 64 calls | 266 | 438 | 2.2 to 3.3 | 7.2 |
| **56 requests, 32 calls** | 197 | 270 | 1.8 to 2.3 | 4.5 |

The lower thresholds shorten the next drain rather than the latency: the joiner has CPU left to accept its keys.
With four replicas that see two cores each, 56 requests gave a handoff p99 of 228 ms, and 500 gave 283 ms.

## Result

16 replicas on one core each of an otherwise idle 32-core machine, default settings, 80,000 keys at 1% of their size, and 6,000 HTTP
writes/s. Each commit ran three times, alternately, with five or six restarts a run. No write failed or was refused, no
replica was sealed, and all totals were exact. The later commit also has the paced drain and unrelated changes.

| Figure | Target | `d71b57a` | `56e92c2` |
| --- | --- | --- | --- |
| Handoff p99, ms | 300 | 655; 528; 487 | 189; 181; 191 |
| Fleet p99.99, ms | 500 | 1,278; 848; 918 | 264; 287; 266 |
| Start to `/readyz`, s | 3 | 1.2 to 1.7 | 1.9 to 2.7 |
| SIGTERM to exit, s | 5 | 1.6 to 5.4 | 3.4 to 3.8 |

```sh
./orgledger bench --replicas 16 --keys 80000 --key-size-scale 0.01 --rate 6000 --distribution uniform \
  --scenario rolling-restart --warm-up 6s --fault-after 1s --duration 26s \
  --replica-cpus 0:1:2:3:4:5:6:7:8:9:10:11:12:13:14:15 --store-cpus 16-25 --generator-cpus 26-31
```

The Java client and new names were measured only on the shared machine, once each, with 120 requests of warm-up. With the client and
six replicas, the handoff p99 was 186 ms and the p99.99 285 ms. With new names and five replicas they were 307 and 418 ms, starts took
up to 4.6 s, and drains up to 7.3 s.

## Readiness after the whole warm-up

The failover part of the warm-up ran while the real replica already had traffic, and that traffic also opened the peer connections. A standby now answers `/readyz` only once the warm-up has ended,
or 4.5 s after the start. A replica that the fleet needs at once is no standby, and does not wait.

A new replica on two cores got 940 HTTP writes/s for 2 s, with a store without latency, on a shared machine. The excess is the sum of all latency above 45 ms.

| Traffic begins | Excess, ms | Slowest write, ms | Start to traffic, s |
| --- | --- | --- | --- |
| At the replica's start | 2,688; 15,026 | 100; 151 | 2.4 |
| **1.5 s later, after the warm-up** | 155; 37 | 58; 53 | 3.9 to 4.0 |
| The same, with 400 requests of warm-up in place of 56 | 252; 28 | 66; 52 | 4.8 to 5.1 |
| At the start, with first-tier thresholds of 32 calls | 878 | 67 | 2.7 |
| After the warm-up, with those thresholds | 26 | 52 | 4.2 |

The guess was that 56 requests are too few for the default thresholds. Once the traffic waits, more requests and lower thresholds add nothing.

In the first 19 s at that rate, the optimizing compiler used 3.7 s and the event loops 6.6 s. With 20 times its thresholds they used 0.4 and 9.5 s, so nothing was gained.
With the first tier alone the event loops used 6.3 s, but were 29% slower by the end. Each variant ran once, and the defaults stay.

## What did not help

| Tried | Result |
| --- | --- |
| Serial collector, transparent huge pages, a fixed young generation | No gain above the noise |
| No inlining; thresholds of 1,000 calls; of 16 calls; foreground compilation | Starts 0.5 to 1.2 s longer |
| Higher thresholds for code that runs only at start-up | No gain above the noise |
| A static class archive, which also holds picocli's old class files | Mean start from 0.15 s longer to 0.6 s shorter; doubles the time to create it |
| That, without bytecode verification | A further 0.2 s; not worth losing the check |

A deadline for the warm-up was rejected by reasoning: on a slow core it would pay for starting the temporary replicas and
then skip the requests.

## Wrong guesses and limits

- That the warm-up needs thousands of requests. A few dozen keep the joiner out of saturation.
- Six replicas that each see the same eight cores saturate them with their optimizing compilers, with or without a warm-up:
  3 ms of CPU per write against 0.9 ms with the first tier only, and a handoff p99 of 2 to 3 s. Two compiler threads, or a
  lower priority for them, gave 0.5 to 0.7 s. Neither is a default, since their effect on peak throughput was not measured.
- On a core that a busy loop shared, leaving about 40% of it, the start took 6 to 7 s with 150 requests.
- TLS and the server side of the Java client protocol are not warmed up.
