# Start-up and the launcher

A replica must be ready 3 s after its start on one core. It loads 4,700 classes from 68 jars first.

Time from exec to "ready", pinned to one core, empty bucket, shared machine. CPU time is the steadier figure.

| Variant | Wall | CPU | Load average |
| --- | --- | --- | --- |
| Baseline engine, no archive | 3.1 to 3.2 s | 2.7 to 2.9 s | 30 |
| Static class archive from a class list | 1.9 to 2.1 s | 1.5 to 1.7 s | 30 |
| The same, C1 only | 1.5 s | 1.0 to 1.1 s | 30 |
| Log engine, archive invalid after a copy | 3.7 to 4.0 s | 3.7 to 4.0 s | 89 |
| Log engine, dynamic archive (chosen) | 1.8 to 3.7 s | 1.6 to 2.8 s | 89 |

- C1 only starts fastest, but gives up the optimizing compiler for the life of the process.
- The static archive needs a training run and then a dump of 6.7 s. The dynamic archive does both in 6.2 s. Its
  training run has two replicas that take over keys and write, so it also covers the first requests after a deploy.
- An archive is bound to the jars' paths and modification times, so it cannot be shipped. A checkout creates it with
  each build; an installation runs `orgledger create-class-archive`.

The collector is G1 with a 20 ms pause goal, set explicitly because the JVM selects the serial collector on one core.
No other collector was measured.

Staleness is a checksum of the sources' contents, so a copied checkout does not rebuild on a machine without a
Maven repository. Each build has its own directory, because overwriting a jar breaks the replicas that have it open.

The shards of a store are probed in parallel. In sequence each cost five round trips, about 0.16 s on the `s3-standard` model by
calculation. [warm-up.md](warm-up.md) has the later experiments with the start.

On twelve otherwise idle one-core virtual machines, 36 starts took 1.7 to 4.3 s, by the machine, and about 85% of that was user CPU. The guess that page faults made them slow was wrong: transparent huge pages, a 12 MB young
generation and the serial collector changed nothing. In a profile on another machine the compiler took 39%, which is the work that the warm-up exists to do before the first request.
