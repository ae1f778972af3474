# Limits that have no fix

This table has the losses, wrong answers and leaks that no design can remove. The README's [known issues](../../../README.md#known-issues) have all open ones. Most proofs give two executions in which the replicas have the same inputs, but must act differently.

| Limit | The replicas cannot tell apart | What is bounded or refused |
| --- | --- | --- |
| [Erased content returns](duplicated-upload-after-erasure.md) | A put with and without a copy in the network | It is deleted by 30 minutes after the completion |
| [Jobs run in a jump of both clocks](brief-clock-jump-runs-jobs.md) | A jump and a correction, until the jump ends | One wrong clock runs no job over 5 s early |
| [An id applies again](id-applies-again-after-a-day.md) | A forgotten id and a new one | 24 hours. An id with its timestamp never applies twice |
| [A deleted last segment](deleted-segment.md) | A deleted object and one that was never put | Each deletion before a stored batch is reported |
| [A voided invoice is charged](void-of-unanswered-invoice.md) | A lost attempt and a delayed one | The `void` is refused without a confirmation |
| [MinIO undoes a put](timed-out-put-rolls-back-minio.md), or a bucket is rolled back | An undone put and one that was never sent | That MinIO is refused without `--allow-direct-minio` |
| A key whose head and creation marker are deleted looks new | That bucket and one in which the key never existed | The deletion of either one is reported from feature level 3 on |
| A replaced primary that cannot reach its standby saves writes that are lost | A promoted standby and a failed one | A stopped fleet does not start. A running one starts no collection, and exits once it reaches the standby |
| At feature level 2, a first submission gets `duplicate` | Its own earlier attempt and another caller's, since an id record in the format of 0.2.0 has no tag | The write is applied once. It ends with level 3 |
| [Data of 0.1.0](../../../docs/upgrading.md#limits-of-old-data) gives another webhook id, body or run date | The histories that 0.1.0 stored as the same bytes | Each case is listed with its remedy |
| [A new organization's job needs a confirmation](../fixed/ledger/paused-edit-fails-job-after-old-import.md) after an import | Its first job writes and the repeated ones of an organization that the export lacks | Only if its first job is created, becomes due and is edited in one pause |
| A peer key outlives its credentials, below | Valid and revoked credentials | Until the rotation |

These designs would narrow a limit. They were compared on paper, and none was built.

| Limit | Design | Why not |
| --- | --- | --- |
| A replaced primary saves writes | A lease in the standby's `cluster` | An outage of the standby's region would stop the primary. As an option, it is a new feature |
| A deleted last segment | Peers gossip the saved positions, and the sealer compares them | Gossip follows the answer, so the last writes stay uncovered, and all of them after a kill of the whole fleet |
| A lossy promotion keeps an effect without its cause | Clients and HTTP pass the causal time | It needs a new header and client API, which each handler's other process must forward |
| The new organization's confirmation | End the rule some days after the import | A later repetition would charge twice, where the present cost is one request |

**A store that breaks its contract, or objects that are changed from outside.** The bucket is the only durable state, and its conditional put the only arbiter. After a consistent rollback and a restart,
the replicas read exactly what they would have read had the later writes never happened, so no protocol can tell the two apart. A store that accepts two puts for one ETag, or serves a stale root,
gives each replica the answers of a history in which it is the only holder. Detection needs a second, independent store. What one store does show is checked: the start-up probe, checksums, and
[a deleted head](../../decisions/ownership/deleted-head.md) or [segment](deleted-segment.md).

**Peer keys before a rotation.** A process proves its right to join by writing its public key to the bucket. The store tells nobody when those credentials are revoked, so peers cannot learn of it. A new proof
for each connection would not end open connections, and would stop reconnects in a store outage; an expiry only shortens the time. Revocation therefore needs a signal, which is [the rotation](../../decisions/membership/peer-keys.md).

**Periodic rotation** was considered for that, and not built. It only bounds the access by its period, and each rotation makes every pair of peers verify each other again, which is measured only for six replicas. An operator can already run `rotate-peer-keys` on a timer.

**Tokens without TLS.** A caller verifies a server only with a certificate that the operator supplies, so no default can encrypt for it. A rolling change needs ports that accept both forms, and peers that retry without TLS, where an attacker on the path can force that retry. It would need a flag for the time of the change, which is a new feature.

**Erasures in an export of 0.1.0.** That release stored no erasure in an export, so a result before one equals a result after one. `Format1ResultFilterTest` has both executions.

**An erasure that waits for a message, a listing or a standby.** `pending` is the true status in each case. A pending message may already be credited, so only its receiver can say whether to refund it. Without a LIST, no holder can find the pages of failed uploads, or the members whose logs it must purge, and [withdrawing such a replica failed](../fixed/http/denied-listing-blocks-erasures.md). A standby without `replicate` still has the content. `replicate --detach` ends that wait.

**Refusals at capacity.** If requests arrive faster than a replica completes them, or keys outnumber its heap, the excess must be refused, time out, or exhaust the heap. Only the refusal tells the caller that nothing
was applied, and leaves the other keys served.

**The holders that a quarantine costs.** Whether application code returns cannot be decided before it runs, and a JVM cannot safely stop a thread, so the first holder is lost. The second is lost only if it
starts the operation before it reads the first one's entry. A successor cannot tell a blocked holder, whose entry is still to come, from a dead one, which writes none. Any wait for the entry delays every
failover, and a slow put can still outlast it. Storing each operation's name before it runs would close the race, with one more put before every write ([quarantine.md](../../decisions/library/quarantine.md)).
