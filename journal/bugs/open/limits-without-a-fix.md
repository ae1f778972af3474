# Limits that have no fix

Each open loss, wrong answer or leak is in this table. The other files of this directory concern availability. Most proofs give two executions in which the replicas have the same inputs, but must act differently.

| Limit | The replicas cannot tell apart | What is bounded or refused |
| --- | --- | --- |
| [Erased content returns](duplicated-upload-after-erasure.md) | A put with and without a copy in the network | It is deleted by 30 minutes after the completion |
| [Jobs run in a jump of both clocks](brief-clock-jump-runs-jobs.md) | A jump and a correction, until the jump ends | One wrong clock runs no job early |
| [An id applies again](id-applies-again-after-a-day.md) | A forgotten id and a new one | 24 hours. An id with its timestamp never applies twice |
| [A deleted last segment](deleted-segment.md) | A deleted object and one that was never put | Each deletion before a stored batch is reported |
| [A voided invoice is charged](void-of-unanswered-invoice.md) | A lost attempt and a delayed one | The `void` is refused without a confirmation |
| [MinIO undoes a put](timed-out-put-rolls-back-minio.md), or a bucket is rolled back | An undone put and one that was never sent | Off loopback, that MinIO is refused. On loopback it is not, which is a choice |
| [A webhook job's run repeats under another id after a restore](../fixed/ledger/undone-schedule-loses-periods.md) | An edit of the source before and after that run | An invoice job's run fails instead |
| A peer key outlives its credentials, below | Valid and revoked credentials | Until the rotation |

**A store that breaks its contract, or objects that are changed from outside.** The bucket is the only durable state, and its conditional put the only arbiter. After a consistent rollback and a restart,
the replicas read exactly what they would have read had the later writes never happened, so no protocol can tell the two apart. A store that accepts two puts for one ETag, or serves a stale root,
gives each replica the answers of a history in which it is the only holder. Detection needs a second, independent store. What one store does show is checked: the start-up probe, checksums, and
[a deleted head](../../decisions/ownership/deleted-head.md) or [segment](deleted-segment.md).

**Peer keys before a rotation.** A process proves its right to join by writing its public key to the bucket. The store tells nobody when those credentials are revoked, so peers cannot learn of it. A new proof
for each connection would not end open connections, and would stop reconnects in a store outage; an expiry only shortens the time. Revocation therefore needs a signal, which is [the rotation](../../decisions/membership/peer-keys.md).

**Refusals at capacity.** If requests arrive faster than a replica completes them, or keys outnumber its heap, the excess must be refused, time out, or exhaust the heap. Only the refusal tells the caller that nothing
was applied, and leaves the other keys served.

**The holders that a quarantine costs.** Whether application code returns cannot be decided before it runs, and a JVM cannot safely stop a thread, so the first holder is lost. The second is lost only if it
starts the operation before it reads the first one's entry. A successor cannot tell a blocked holder, whose entry is still to come, from a dead one, which writes none. Any wait for the entry delays every
failover, and a slow put can still outlast it. Storing each operation's name before it runs would close the race, with one more put before every write ([quarantine.md](../../decisions/library/quarantine.md)).
