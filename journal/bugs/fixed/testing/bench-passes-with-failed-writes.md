# `bench` passed although every write failed

**Symptom.** With `--interface client --scenario cold-start`, every write after the fault failed, and the report said `passed`.

**Causes.** The verdict checked totals, and a write that is never acknowledged makes no total wrong. And the client's only seeds were the addresses of
the first replicas, whose successors get new ports.

The first suspect was the client. It needs no change: it consults its seeds after 300 ms without an answer, and resolves a name on each attempt. A user's
client with a service name or a load balancer reconnects. One with only the addresses of dead processes cannot, since it has no access to the bucket.

**Fix.** A failed write of the measured period fails the run, except in `overload`, which retries no refusal. `SeedBalancer` gives the clients of `bench` and
`chaos` one more seed, which forwards to a current replica. Restarting on the old ports would also have passed, but would have skipped the discovery that users rely on.

**Tests.** `ReportTest.failsIfWritesFailedUnlessTheRunIsAnOverload`, `BenchDeployTest.reconnectsTheJavaClientAfterAllReplicasAreReplaced`.
