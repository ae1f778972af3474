# Leads that led to no change

A developer, a model, tried these on real processes with 512 MB heaps. The replicas, the emulator and the load shared three cores. A run that passes does not exclude a rare failure.

| Lead | Run | Result |
| --- | --- | --- |
| [A survivor exited during large writes](../../decisions/state/memory-budget.md) | 16 writers of 300 KB to 8 MB on three replicas; six kills | Not reproduced: 1,619 writes of 3.8 GB, no exit, exact counters |
| [Jobs had not run after a month end with a kill](../../decisions/time/timer-backlog.md) | 6,000 jobs over 20 meters, due at once; one of three replicas killed | Not reproduced: all ran within 12.9 s, with exact totals. With 15,000 keys, the load timed out while it scheduled the jobs |
| [Healthy replicas were sealed in a month end](../../decisions/testing/chaos-checker.md) | `chaos --month-end` with 3,000 and with 16,000 keys per replica | Not reproduced: no seal had the reason `suspected`. The first passed `check`. The second was stopped during its final reads, and one of its drains timed out |
| Rare seeds left webhooks undelivered, or [missed the job deadline](../../decisions/commit/commit-stream.md) | 3,000 simulator seeds from 44100000, and 1,500 from 44200000 | None failed, which is too few to exclude 1 in 10,000 |

## One hot key collapsed a replica

[That run](../../measurements/throughput.md) was overloaded. One replica saved 50,000 writes a second to one key, with 1% duplicates and no failure. On one core, a cold replica that was offered 70,000
saved about 21,000 a second, but the load generator saw only 8,200 acknowledgements a second, and almost none in some 5 s periods. Other keys' writes took as long as the hot key's.

Duplicates are not the cause: without them it saw 11,800. The generator retries every refusal, on up to 16,384 connections, and the replica refused connections and buffers for lack of memory.
In a further pair of runs, a separate client wrote to another key:

| Connections of the load | Its writes a second | The separate client's slowest write |
| ---: | --- | --- |
| 16,384 | 17,000 to 43,000 | 3.0 s |
| 500 | 35,000 to 46,000 | 0.4 s |

All of that client's writes were saved, and its latency was normal 2 s after the load stopped. No replica exited, and no verified total was wrong. The delay was [fixed later](../fixed/http/flood-queues-in-kernel.md).

## Known issues without a test

A developer, a model, tried to give these a test that is expected to fail.

| Issue | Result |
| --- | --- |
| A Java client's flood of one key loads other replicas | Not reproduced. Five simulated replicas got 15,000 writes a second to one key for 4 s, also with a tenth of a core for its holder. None forwarded a request. Real processes were not tried |
| Several engines on shared cores halve the throughput | Not tried. It needs contended cores, and the simulator gives a process's engines one core |
| No command discards a pending message | Not tried. A test would need the name of a command that does not exist |
| 0.2.0 imports an export of level 3 in part | Not tried. No change of this release could make such a test pass |
| A replica in continuous full collections does not exit | Not tried. The heap that causes them, but no `OutOfMemoryError`, depends on the JVM |

## By reading

**A reserved round during the rise of the level could give a wrong `as_of`.** That needs a key without a causal time. A round is reserved only after a head of level 3, whose put has given the key such a time.

**A standby that is behind the retention could fail `promote` after the fence.** It fails before it (`VerifiedPromotionScenarioTest.refusesStandbyBehindRetentionBeforeFence`).

**A closed log's queued upload is sent after a rejoin.** It can be, since a queue does not know its requests' lifetimes. The store cannot tell it from a put that a pause or the network delays,
which [rule 20](../../decisions/commit/late-put-after-erasure.md) covers (`ErasureScenarioTest.rejectsPutOfPausedHolderAfterCompletion`).

**Only an erasure or the retirement deletes a trimmed log's earlier runs.** That costs storage, and breaks no promise. An erasure deletes them before it completes (`trim.pml`), and `fsck` lists them as `unreferenced`.

**A log's sweeper remembers each tombstone.** An open log has tombstones only for unresolved puts and for the fences of its group's dead logs. The set is no larger than the listing that each sweep holds anyway.

**Two concurrent declarations of destroyed buckets need no `--accept-data-loss`.** Both can be stored, but a seal drops writes only after a root that such a command has named.

**An acknowledgement during a holder's read of its own log lists an early-ended round twice.** The simulator reaches that, with the drop of the first entry saved or not. It does no harm: the first entry has left the custody,
so the second replaces nothing, and the answer to its offer drops it a second later. An erasure completes meanwhile (`EarlyEndScenarioTest.dropsRoundThatIsAcknowledgedWhileHolderReadsItsOwnLog`). A reserved round was not tried.

**Any failed handshake counts as a key rotation, and so delays the yield in a partition.** Not reproduced. A timeout or a closed connection never completes the handshake's future, so only a refusal counts (`PeerKeysTest.suspectsRotationAfterRefusalButNotAfterInterruptedHandshake`).
By the code, a failed GET of an unknown peer's key also gives a refusal. That needs a store fault beside the partition, and was not tried.
