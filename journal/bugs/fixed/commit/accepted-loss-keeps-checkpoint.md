# After an accepted zonal loss, a kept write lacked its record and its custody

Found by a developer by reading, and then shown on real processes by an independent tester. Both are models.

**Symptom.** The feed and a standby lacked a write that the ledger had. The job of an idle organization was listed as overdue, and ran only after a request.

**Cause.** A checkpoint or a successor kept writes that only zonal buckets had. The seal dropped their change records, and the acquire that gives a key its custody.

**Fix.** The wait of [an erasure](accepted-loss-drops-erasure-record.md) now applies to every write. Each key has the number of its last zonal batch, and a checkpoint, a reserved head and a release wait until a root has that batch.
A key stops serving before the release waits, since a hot key always has such a batch. A log that has attached while a released key's last writes wait for a run detaches again, which has no test of its own.

**Rejected, without a build.** A handoff could carry the change records, but the archive would then get them from two logs.

**Cost.** A write that meets the handoff of a recently written key waits for one regional put. `simulate --deploy 16 --zonal --restarts 4`, seeds 1 to 3; real processes were not measured:

| Figure | Before | After |
| --- | --- | --- |
| `handoff` p99, of about 35,000 writes, ms | 64; 61; 60 | 64; 61; 59 |
| Bracketed p99, the third slowest of about 250 writes, ms | 93; 72; 130 | 92; 72; 267 |
| $ per million writes in the deploy | 0.674; 0.680; 0.682 | 0.682; 0.690; 0.694 |

**Tests.** `ZonalTransferLossScenarioTest.putsNoHeadBeforeRootHasItsChangeRecords` and `startsNextRoundOnlyOnceRootHasLastWrites`, the store audit of every head, and two mutants in `loss.pml`.
