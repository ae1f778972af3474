# A stalled shard got a connection for every attempt

**Found by** the lead, a model, [at 400 replicas](../../../measurements/separate-machines-0.4.md). Twice, an emulator whose disk stalled went from 750 to 20,000 connections, and [stayed down](../testing/emulator-exhausts-descriptors.md).

**Cause.** Each attempt takes a connection, and a put [keeps it for 60 s after its timeout](../../open/timed-out-put-rolls-back-minio.md). A head put had three hedges within its first second, every put a retry after 3 s, and each replica sent [four probes a second](../membership/shared-fault-makes-all-probe.md).

**Fix.**

- `StallGate` holds back a shard's repeated requests once four that were sent since its last response have timed out. It then sends a write every 3 s, a read every 0.5 s, and a write for each late response, until one is answered in time. Commits pass, and so do the first attempts of up to 1,024 different requests.
- After eight hedges without an answered put, only commits are hedged.

Real processes on two cores, with one of two shards stalled for 20 s; once each:

| Load and fault | Connections after 4 s and 20 s, before | With first attempts held back too | Last pending write saved after the fault, in those two |
| --- | --- | --- | --- |
| 3 replicas, 10 new keys a second; puts are held | 128; 910 | 81; 98 | 0.45 s; 0.42 s |
| The same; all requests are lost | 88; 253 | 75; 71 | 2.75 s; 2.82 s. The slowest later write took 1.5 s and 2.2 s |
| `bench preload`; puts are held | 40; 166 | 33; 44 | |

**The first version held back first attempts too.** A tester, a model, showed that 40 hanging heads then took every trial, and healthy keys of a lone replica waited for 22 s. They now wait for at most 0.3 s.
That raised the first row to 86 and 201 connections, and 0.75 s, and the third to 32 and 63. The second row was not repeated.

**Rejected.** A fixed bound on a shard's connections would either limit a healthy shard, or never be reached by one of 400 replicas. Closing the oldest expired put would let MinIO commit it late.
A gate for each kind of object would multiply the trials.

**Cost.** If the stall loses its requests, a retry can wait for the next trial: 0.5 s, or 3 s if only writes were lost and no commit goes to that shard.

**Open.** A shard that [answers some puts](../../open/shared-timeouts-withdraw-replicas.md) is not stalled, so its other puts still add connections. The trials add 20 for each client and minute, and each further object one.

**Tests.** `StallGateTest`, `S3ResponseTest.opensFewConnectionsToStalledShardAndResumesAfterItsLateResponses` and `PendingSwapTest.hedgesOnlyCommitsAndFewOtherPutsUntilShardAnswers`.
