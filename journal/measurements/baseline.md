# The baseline

## Main job and target

Save idempotent usage events to organizations' state, and acknowledge each once the object store has it, exactly
once, while replicas deploy, crash, pause and lose the network. The reference load is 150,000 writes/s on 2 million
keys and 400 replicas. With a store whose PUT p99 is 100 ms, the targets are a handoff p99 of 300 ms, a steady p99 of
150 ms, $0.40 per million writes, and a p99 of 0.75 s (kill) or 2 s (pause) for a failed replica's keys.

The baseline is the simplest correct version: one CAS on a key's head per commit of that key. It was not tuned.
It is commit `3c62522`, tag `baseline`.

## Measurements

All on one 32-core machine that other builds and tests shared, at a load average of 31 to 81, so tails and CPU
figures are pessimistic. Each row is one run of `orgledger bench --replicas 3 --keys 3000` at that commit: 564 MB of
preloaded keys, one event per HTTP request. The runs reused two data directories, so the request ids of earlier runs
were still in the keys. In every run no write failed, and all 3,000 totals in the store were exact after SIGKILL of
all replicas.

Steady load, `s3-standard`, `--rate 1125` (375 writes/s per replica), 30 s:

| Keys | p50 | p99 | p99.99 | Read p99 | $ per million writes |
| --- | --- | --- | --- | --- | --- |
| Uniform | 41 ms | 127 ms | 243 ms | 142 ms | 4.96 |
| Uniform | 42 ms | 138 ms | 231 ms | 134 ms | 4.95 |
| Uniform | 51 ms | 202 ms | 494 ms | 301 ms | 4.94 |
| Zipf | 42 ms | 138 ms | 247 ms | 133 ms | 4.06 |

Saturation, `--latency none --saturate 2000`, replicas and emulator pinned to 8 cores that were not reserved, 15 s:

| Keys | Writes/s | Writes per server CPU-second | p99 | $ per million writes |
| --- | --- | --- | --- | --- |
| Zipf | 35,600 | 5,030 | 123 ms | 2.30 |
| Uniform | 15,100 | 2,670 | 457 ms | 4.49 |

Faults, Zipf, `s3-standard`, `--rate 1125`:

| `--scenario` | Figure | Value |
| --- | --- | --- |
| `kill` | p99 of the dead replica's keys in the first second (443 writes) | 0.81 s |
| `pause`, 30 s | The same (419 writes) | 1.25 s |
| `kill-store` | Longest write; the emulator was down for about 4 s | 5.0 s |
| `rolling-restart`, 3 replicas replaced | Handoff p99; bracketed | 6.7 s; 7.0 s |
| | `unknown` answers, all resolved by a retry | 696 |
| | Longest start; longest drain | 5.5 s; 8.0 s |

## What this shows

- The cost is twelve times the target, as calculated: on uniform keys nearly every write is its own put. Batching
  within a key halves it only when a Zipf load saturates the cluster.
- The steady latency is one put, and already near the target. A shared log has to win on cost and CPU without losing
  much here.
- The rolling restart is far from the target. It ran while the machine was most loaded, on three replicas that each
  started as a cold JVM, and was not profiled. Measure it again, alternately with the current version, before
  quoting a ratio: `--replica-launcher` runs the tag's replicas under today's generator.

## Beside the shared log

Commit `d7070df` and the tag ran alternately on an idle 32-core machine, each under its own `bench`: 16 replicas,
80,000 keys at 5% of the default sizes, 6,000 writes/s on uniform keys, `s3-standard`. All totals were exact.
The commands and limits are in `git show 8c14a69:docs/performance-failover.md`. The baseline ran one rolling restart
and one kill, so its fault figures have no range. The shared log ran three of each.

| Figure | Baseline | Shared log, median (range) | Target |
| --- | --- | --- | --- |
| $ per million writes, without checkpoints | 4.95 | 0.29 (0.288 to 0.293) | 0.40 with them |
| Cores of replicas and emulator | 8.1, 9.0 | 5.3 (4.5 to 5.9) | |
| Steady p50 | 34, 35 ms | 66 ms (65 to 67) | |
| Steady p99 | 104, 105 ms | 138 ms (136 to 142) | 150 ms |
| Handoff p99, the larger of both definitions | 647 ms | 481 ms (397 to 623) | 300 ms, missed by both |
| Fleet p99.99 in a rolling restart | 672 ms | 983 ms (877 to 1,004) | 500 ms, missed by both |
| Longest drain | 1.0 s | 3.3 s (2.9 to 4.0) | 5 s |
| p99 in the first second after a kill | 259 ms | 668 ms (578 to 676) | 750 ms |

- The shared log is 17 times cheaper and uses about 60% of the CPU. It adds 34 ms to the steady p99, and its
  failover takes 2.6 times as long: it has a log to seal and read, and the baseline has none.
- The baseline's handoff p99 of 7 s above did not recur with 16 replicas on an idle machine, and must not be quoted
  as a gain. One run at 647 ms against a range that reaches 623 ms does not establish a gain either.
