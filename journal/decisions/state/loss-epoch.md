# One epoch of loss

## Problem

Four procedures drop saved writes: the restore of an export, a promotion without the primary, `--allow-incomplete`, and `zonal --accept-data-loss`. Keys then repeated the numbers, sequences and versions that other keys, the archive or callers had seen.
Independent testers, all models, showed 16 such bugs on real processes. Only invoice numbers were protected, and only in the first two procedures.

## Decision

Every such procedure raises `lossy_restore_millis` before a key continues (`LossEpoch`, rule 63). Invoice numbers, transfer numbers and message sequences skip a range through `Transaction.skipLostValues`.
The field is that of 0.3.0, so its replicas follow an accepted loss too.

Three kinds of identifier do not derive from the epoch:

| Identifier | Treatment | Why |
| --- | --- | --- |
| Feed cursors | They name their cluster, and a successor stores each predecessor's cut | An epoch in the cursor would refuse also those before the cut, and could not name the position at which to continue |
| Versions in the archive | The archive never has a dropped write: it waits for a root (rule 64), and a promotion removes the records that its keys lack | With a jump of versions the feed would be ordered, but would count each resent event twice |
| A key's versions | They repeat, but `entry_version` adds the epoch | At first it repeated too, so that resent conditions would hold. A tester then [overwrote a saved value](../../bugs/fixed/operations/entry-version-repeats-after-loss.md) |

## The accepted zonal loss

| Question | Chosen | Rejected, without a build |
| --- | --- | --- |
| How does the archive avoid dropped writes? | An interval object waits for a root | To void records after the seal, which rewrites the archive and every standby. To replay them into the keys, which needs objects that may be ingested and deleted |
| How does a key keep its custody? | Acknowledgements and the due index wait for a root | A scan of all heads after such a seal, during which `fsck` and `export` fail |
| How does a successor know the epoch? | The command waits out a [lease on the epoch](../../bugs/fixed/commit/paused-replica-misses-loss-epoch.md), and checks the roots of running logs | A read of `cluster` in each takeover, which slows every failover and misses a second handoff |
| Which writes may be dropped? | Those after the named roots of stopped logs | Those of all attached logs. My first version did that: a running log could then number an invoice in the new epoch and lose it, and healthy fleets got a gap |

[Every checkpoint and handoff](../../bugs/fixed/commit/accepted-loss-keeps-checkpoint.md) waits for a root, and so does [a receipt](../../bugs/fixed/commit/accepted-loss-drops-credit.md).
The attempt of a message does wait, since [a lost completion blocked later transfers](../../bugs/fixed/commit/accepted-loss-blocks-transfers.md).

## Cost

`simulate --deploy 16 --zonal --restarts 4`, seeds 1 to 3, before and after rule 64. Real processes were not measured.

| Figure | Before | After |
| --- | --- | --- |
| p99 of the writes during a drain, ms | 63; 64; 64 | 68; 63; 62 |
| p99 of the writes during a join, ms | 62; 63; 59 | 64; 66; 60 |
| p99 of the 200 to 290 bracketed writes, ms | 111; 88; 139 | 126; 109; 158 |
| Median from SIGTERM to the exit, s | 13.0; 12.9; 13.0 | 13.2; 13.1; 13.0 |

The bracketed p99 is the third slowest write or so, but is higher in each seed. [That was noise](../ownership/early-end.md#the-zonal-figures-of-rule-64).
