# Limits that have no fix

These are arguments from the design.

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
