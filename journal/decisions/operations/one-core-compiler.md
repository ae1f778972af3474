# The optimizing compiler on one core

## Problem

A one-core replica at 375 HTTP writes/s needs about 690 µs of CPU for a write, as release 0.2.0 did. The target was half of that.
[The profile](../../measurements/write-cpu.md#at-375-writes-a-second) is flat, and only one change has a large effect: the launcher gives one core only the first compiler (C1), and code from the optimizing one (C2) needs 45% less CPU.

C2 needs 5 to 12 s of CPU in the first 30 s of traffic. Until then the replica runs code that collects profiles, which is 42% slower than plain C1 code. Those are the seconds of its join.

## Options

Eight replicas with a core each on a dedicated machine, 32,000 keys, 3,000 writes/s, and a restart every 8 s. One run each. The CPU is the median replica's after 60 s of steady load.

| Build | µs per write | Write p99 in the deploy, ms | Handoff p99, ms |
| --- | --- | --- | --- |
| 04821e5a | 708 | 159 | 174 |
| ca03a1c6 | 687 | 116 | 130 |
| C2 at normal priority, with [the shorter send path](../../measurements/write-cpu.md#each-change-by-itself) | 374 | 177 | 217 |

Three replicas with a core each on a shared machine, 1,500 keys, 1,125 writes/s, and three restarts in each run. The first two rows alternated.

| Compilers | Write p99, ms | Handoff p99, ms | Longest drain, s | µs per write with the restarts |
| --- | --- | --- | --- | --- |
| C1 | 97; 89; 91 | 98; 96; 98 | 4.8; 3.6; 7.9 | 1,060; 725; 760 |
| **C2, with its thread at niceness 10** | 104; 91; 94 | 106; 94; 100 | 11.8; 6.7; 6.9 | 1,228; 960; 948 |
| Both compilers at niceness 10, by `CompilerThreadPriority` | 2,966 | 3,015 | 14.9 | 1,381 |

The JVM's own option fails because it also starves C1, so requests stay in the interpreter. The launcher therefore finds the C2 thread in `/proc` and runs `renice`.
Drains are slower because `CpuPacer` counts the compiler's time as load.

## Decision

C2 on one core is off by default. `JAVA_OPTS=-XX:TieredStopAtLevel=4` turns it on, with the lower priority. **The target is therefore missed by default**, and nearly met with that option: 374 µs is 53% of 708.

A write's CPU time is about 1% of its latency, so C2 cannot improve the handoff p99, and in all three pairs the write p99 was worse. These cases were not measured with the lower priority:

- A join of 5,000 keys, and a failover, which discards compiled code when it reaches new branches.
- A replica that starts saturated. C2 then gets under a tenth of the core, so the slow phase should last minutes.
- A CPU quota, which priorities do not divide.

## What failed

Replicas with two visible processors and different options ran in one cluster on a shared machine, once each unless noted. Identical replicas differed by up to 4%.

| Option | Result |
| --- | --- |
| `Tier3DelayOn=0`, so that code collects no profile while C2 has a queue | No difference, with two replicas each. A first run had shown 20%, probably because the other replica wrote the stream |
| No loop optimizations | The same compile time, and the same CPU afterwards |
| Less inlining (50, 500, 6) | 10 to 30% less compile time; the HTTP thread is 8% slower afterwards |
| The default inlining limits | 2.6 times the compile time for the same CPU afterwards |
| Three to four times the thresholds of C2 | 20% less compile time in the first minute, and 25% more CPU in the event loops meanwhile |

A later pass tried to make the profiling code cheaper. Five replicas at 375 writes/s each shared four cores, in one run. The figures are µs per write, without and of the compilers.

| Options | Seconds 0 to 8 | 8 to 16 | 80 to 88 |
| --- | --- | --- | --- |
| C1 | 771 + 35 | 895 + 24 | 938 + 1 |
| C2 | 894 + 750 | 824 + 1,134 | 593 + 35 |
| C2, `-C1ProfileBranches` | 894 + 926 | 860 + 1,228 | 603 + 58 |
| C2, also without profiles of casts, inlined calls and types | 874 + 818 | 829 + 1,086 | 648 + 37 |

No option shortened the slow phase. It lasts under 16 s while a core is idle, and most of its cost is the compiler itself. The next step is `SCHED_IDLE` for that thread, with its time left out of `CpuPacer`. Neither was measured.

The ideal is plain C1 code until the join has ended, and C2 afterwards. JDK 17 has no supported way to change the tiers of a running JVM: a compiler directive that excludes a method does so for good.
