# Switches that are off by default

A switch is off only if its gain has a price that most users should not pay. Its comment in the code has the gain, the price and the case for turning it on.
The first four were not measured.

| Switch | Gain | Why it is off |
| --- | --- | --- |
| `--single-host` | A loopback peer address with a remote bucket | A replica on another host could not reach that address |
| `--instance-metadata`, with `--endpoint` | Credentials of an EC2 instance's role | Such a store rarely takes that role, and off EC2 the request only delays the error |
| `-Pexamples` | Builds and tests the examples | It downloads Spring Boot |
| `-Dmutants=true` | Shows that the [simulator](../testing/simulator.md) detects each broken rule | It compiles and simulates each mutant |
| `--zonal-store` | [A third of the write p99](../commit/zonal-latency.md) | Three more buckets, a higher bill, and two cores for each replica |
| `--warm-up` | [Less compilation under the first load](warm-up.md) | A slower start |
| `-XX:TieredStopAtLevel=4` on one core | [45% less CPU](one-core-compiler.md) | A higher p99 in a deploy |
| A lower `--stall-tolerance-ms` | [A faster failover after a pause](../membership/fast-failover.md) | Longer stalls move all keys |
| `--fixed-weight` | [No key leaves a running replica](../ownership/weights.md) | A slow replica delays its keys |
| `--hold-feature-level` | [A rollback stays possible](feature-level.md) | The next level's fixes wait |
| `--allow-direct-minio` | [No proxy](../store/store-contract.md) | It can lose saved writes |
| `export --independent-keys` | [Outboxes keep running](../state/change-history.md#outbox-handlers) | The export is no consistent cut |
| `-Pfast` | [A sixth of the test time](../testing/fast-tier.md) | It omits most fault scenarios |
