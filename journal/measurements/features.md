# Performance of features and commands

These figures have no target; [Performance](releases-0.1-and-0.2.md) has those that do, and the sections from [Import and export](#import-and-export) on
name their own machines. The first three sections are from one 32-core AMD EPYC machine that other builds and benchmarks were loading. "Load" is its
one-minute load average; above 32, processes waited for a core. The store is the emulator with the `s3-standard` latencies.

## Features

`./orgledger bench features` sends one call at a time to three replicas and an embedded fourth, through which the library calls enter. A cold call is the first to an imported
organization, and includes the takeover and the page loads; the warm call repeats it. The table has medians of
five, in milliseconds, on 12 cores at a load of 6 to 21. These and the commands are from the replica code of a7c3233.

| Call | Size | Library: cold; warm | Java client | HTTP |
| --- | --- | --- | --- | --- |
| Read usage | 100 meters | 151; 58 | 110; 34 | 112; 63 |
| | 1,000 | 124; 41 | 120; 37 | 136; 42 |
| Read a value | 800 KB | 184; 52 | 209; 57 | 227; 101 |
| | 8 MB | 323; 74 | 363; 52 | 379; 211 |
| Replace a value, with a condition on it | 800 KB | 343; 144 | 287; 139 | 320; 213 |
| | 8 MB | 727; 545 | 679; 487 | 772; 652 |
| List entries of 1 KB, 1,000 a page | 1,000 | 185; 34 | 167; 27 | 186; 43 |
| | 10,000 | 1,076; 315 | 1,022; 268 | 1,085; 388 |
| List invoices of ten lines | 100 | 106; 47 | 99; 40 | 106; 38 |
| | 1,000 | 147; 30 | 148; 30 | 169; 54 |
| Create an invoice | 100 lines | 141; 44 | 145; 38 | 141; 61 |
| | 1,000 | 226; 126 | 211; 123 | 219; 122 |
| Transaction with a condition and a put on every tenth entry | 100 of 1 MB | 166; 39 | 154; 56 | 150; 50 |
| | 1,000 of 10 MB | 305; 66 | 303; 62 | 284; 72 |

## Commands

`benchmarks/commands.sh KEY_COUNT` runs each command three times, on imported keys of 20 KB on average. The times
include the start of a JVM. They had 12 cores, at a load of 4 to 18. The last column is `benchmarks/commands.sh 10000 0.3`.

| Command | 1,000 keys | 10,000 keys | 10,000 keys of 60 KB |
| --- | --- | --- | --- |
| `status` | 1.2 to 1.3 s | 0.9 to 1.1 s | 1.1 s |
| `explain` | 1.3 to 1.5 s | 1.0 to 1.1 s | 1.2 s |
| `get`, with or without `--entries` | 1.0 to 1.1 s | 0.6 to 1.0 s | 0.8 to 1.0 s |
| `fsck` | 4.7 to 4.9 s | 11.3 to 11.7 s | 14.5 to 14.8 s |
| `orgs` | 1.6 to 2.0 s | 4.0 to 4.7 s | 5.6 to 6.2 s |
| `orgs`, once replicas hold the keys | 1.3 to 1.4 s | 2.4 s | 2.3 to 2.4 s |
| `jobs` | 1.8 to 1.9 s | 5.8 to 6.2 s | 9.6 to 9.7 s |
| `jobs`, once replicas hold the keys | 1.5 to 1.6 s | 3.2 to 3.3 s | 3.0 to 3.2 s |

## Growth over 30 minutes

```sh
./orgledger bench --replicas 3 --keys 15000 --key-size-scale 0.1 --rate 1125 --distribution uniform \
  --request-ids 0 --replica-flag=--checkpoint-period=20 --duration 30m --data-dir /tmp/soak &
benchmarks/sample-growth.sh /tmp/soak
```

The run saved 2.0 million writes with a p99 of 138 ms, in 804,000 checkpoints. No write failed, no log was
sealed, every total was right, and `fsck` found no damage. Heap is the least and the most in use after a
collection in two minutes, in any replica's 512 MB. The other sizes are sums over the three replicas.

| Minute | Heap, MB | Stored log, MB | Log in memory, MB | State, MB | Page cache, MB | Pages | Unreferenced objects | Load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 137 to 232 | 1.6 | 0.9 | 172 | 99 | 3,310 | 7 | 50 |
| 13 | 145 to 262 | 1.6 | 1.0 | 179 | 105 | 3,742 | 4 | 31 |
| 17 | 143 to 257 | 1.7 | 1.0 | 176 | 118 | 4,622 | 5 | 69 |
| 21 | 145 to 261 | 1.8 | 1.0 | 179 | 127 | 5,298 | 2 | 47 |
| 25 | 150 to 268 | 1.7 | 1.0 | 183 | 138 | 6,071 | 6 | 22 |
| 29 | 151 to 267 | 1.8 | 1.0 | 183 | 149 | 6,935 | 4 | 43 |

The logs and the unreferenced objects are constant, and the state is nearly so. The heap follows the page cache,
which grows with the new pages of keys that outgrow their heads. It had reached 50 of its 170 MB per replica.
With 135 writes per key, this run replaced no page, so it does not exercise their deletion.

A six-minute run with `--keys 150 --rate 11250 --batch 50` does: it wrote 2,750 pages and deleted 2,347. At
minutes 2, 4 and 6, it had 19, 14 and 10 unreferenced objects and 4.9, 4.1 and 5.1 MB of stored logs, with at
most 23 MB of heap. Load was 10 to 43.

## Import and export

20,000 organizations, each with 3 meters, 15 unbilled quantities, 50 event ids, 12 invoices and a cron job; the
emulator with `--latency s3-standard`; default flags and a 512 MB heap. One run each, JVM start included, on a
shared 32-core machine with a load average of 18 to 67.

| Command | Time | Store requests per organization |
| --- | --- | --- |
| `import`, 144 MB in the migration format | 18.1 s | 1 GET, 1 PUT |
| The same `import` again | 14.6 s | 1 GET |
| `export`, 164 MB | 10.3 s | 1 GET |
| `import` of that export | 17.1 s | 1 GET, 1 PUT |
| `resume --all`, through one replica | 47 s | Not counted |

A larger organization adds two PUTs and a GET for each of its pages, and the import of a paused one adds a PUT.
The figures do not include the search of the logs: the new organizations in flight on one event loop share one LIST, and one read of each replica's log.

## The Java client alone

The client and its server side alone, with three replicas in the same process that answer without
running a command. Three runs on 8 vCPUs of an AMD EPYC machine that other jobs were loading:

| Method | Writes/s | CPU per write: replicas' protocol threads | CPU per write: whole process |
| --- | --- | --- | --- |
| `submitAll`, 100 writes | 715,000 to 863,000 | 0.13 to 0.18 µs | 2.4 to 2.9 µs |
| `submit` | 474,000 to 609,000 | 0.29 to 0.39 µs | 4.0 to 5.3 µs |

```sh
mvn -pl client -am test -Dtest=ClientBenchmark -Dsurefire.failIfNoSpecifiedTests=false
```

## The state alone

`StateBenchmark`, in the tests of `core`, drives the state without an engine or a network. Run it with the
test class path and `-XX:MaxDirectMemorySize=4g`.

A write looks up a new id, reads and writes an entry, and encodes its delta. The figures are from one
thread of a 32-core AMD EPYC virtual machine that other jobs kept at a load of 20 to 48, so the times
are noisy and dominated by memory latency.

| Arguments | Heap limit | Time per write | Live heap | Writes that wait for a page | Other |
| --- | --- | --- | --- | --- | --- |
| `fleet 1 10000 16384 65536`: one key for 10,000 simulated hours | 512 MB | 0.8 to 1.1 µs | | | |
| `fleet 5000 54 16384 65536`: 5,000 keys at 375 writes/s for 54 simulated hours | 512 MB | 5.5 µs | 268 MB, of which 170 is cache | 0.03% | 68 bytes per delta; 0.33 page PUTs per checkpoint; mean head 9 KB |
| `hot 30000000`: 30 million ids on one key at a simulated 50,000 writes/s | 256 MB | 5.0 µs, plus 0.5 in merges | 100 MB | 0.012% | At most 15 runs; head 11 KB; background tasks take 3.6 ms at p99 and 52 ms at most |

## Membership

The first two tables are simulated time with the `s3-standard` latencies, so they do not depend on the
hardware. This command prints them in about 10 minutes:

```sh
mvn -pl tools/testkit -am test -Dtest=MembershipBenchmark -Dsurefire.failIfNoSpecifiedTests=false
```

From the fault until the seal is in every view, for 16 replicas and 500 seeds:

| Fault | p50 | p99 |
| --- | --- | --- |
| `kill -9` | 130 ms | 180 ms |
| Pause | 1,260 ms | 1,390 ms |
| Cut off from all peers: one replica; 7 together | 1,230 ms; 1,340 ms | 1,360 ms; 1,630 ms |
| Cut off from the store: one; 7 | 1,240 ms; 1,350 ms | 1,340 ms; 1,720 ms |
| Cut off from both: one; 7 together | 1,260 ms; 1,450 ms | 1,370 ms; 3,740 ms |

One run per fleet size. The times are until every view is right, and a start is spread over 1 s.

| | 400 replicas | 1,000 replicas |
| --- | --- | --- |
| Start of the fleet | 2.2 s | 2.2 s |
| One join, from the start of the process | 0.17 s | 0.17 s |
| `kill -9` of one | 0.13 s | 0.12 s |
| Power loss of one | 1.2 s | 1.3 s |
| Power loss of a third | 4.3 s | 1.8 s |
| Start under new names after a power loss of all | 4.8 s | 6.9 s |
| Idle, per replica and second | 56 messages, 3.4 KB, 1 GET | 57 messages, 3.5 KB, 1 GET |

`benchmarks/failover.sh` measures these faults with [real processes](../../benchmarks/README.md).

`-Dmembership.seeds=N` runs each scenario of `io.orgledger.testkit.membership` with N seeds instead of 4.

## The commit stream at release 0.2.0

From the simulator, for 16 one-core replicas at 6,000 writes/s: `./orgledger simulate --seed 1 --deploy 16 --restarts 1 --keys-per-replica 2000 --faults crash,pause,third`, with and without `--commit-stream`.

| | Roots alone | Stream |
| --- | ---: | ---: |
| Steady p50; p99 | 66; 132 ms | 56; 95 ms |
| Steady puts a second | 377 | 158 |
| p99 of a failed replica's keys in the first second, after a kill | 0.33 s | 0.49 s |
| The same, after a pause | 1.5 s | 1.8 s |
| The same, after the loss of a third | 0.94 s | 1.7 s |
