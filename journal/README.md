# Journal

The journal records why the system is as it is: each problem, the options with their numbers, and the wrong guesses. Its files use the class names, page names and figures of their time.
[The manual](../README.md#documentation) describes the present.

| Directory | Contents |
| --- | --- |
| [decisions/](decisions) | One file for each design decision, by area. The index follows |
| [measurements/](measurements) | Profiles and benchmark runs: [where the time goes](measurements/where-the-time-goes.md), [the baseline](measurements/baseline.md), [CPU for each write](measurements/throughput.md) and [after 0.3.0](measurements/write-cpu.md), [saturated logs](measurements/saturated-logs.md), [batches in 0.4.0](measurements/batch-cpu.md), [400 replicas](measurements/scale.md) and [up to 1,000 simulated ones](measurements/simulated-scale.md), [the fleet benchmark](measurements/fleet-benchmark.md), [features](measurements/features.md), [the cost of correctness fixes](measurements/cost-of-correctness-fixes.md), [every run of releases 0.1.0 and 0.2.0](measurements/releases-0.1-and-0.2.md) with charts of [one machine](measurements/one-machine-latency.png) and [the reference scale](measurements/reference-latency.png), [the runs of release 0.3.0](measurements/release-0.3.md), also [on separate machines](measurements/separate-machines-0.3.md), and those of 0.4.0 [on separate machines](measurements/separate-machines-0.4.md) and in [its final check](measurements/final-check-0.4.md) |
| [bugs/open/](bugs/open) | Analyses of [known issues](../docs/known-issues.md) and of limits without a fix. A known issue that remains from a partial fix is described in that fix's file |
| [bugs/fixed/](bugs/fixed) | One file for each fixed bug, by area: its symptom, cause, fix and test. [bugs/README.md](bugs/README.md) indexes both directories |

## Commit

| Decision | Subject | Status |
| --- | --- | --- |
| [commit-path](decisions/commit/commit-path.md) | Commit interval, hedging, spill size and checkpoint period | Current for root commits. Its checkpoint period is superseded by [cost](decisions/store/cost.md) |
| [commit-stream](decisions/commit/commit-stream.md) | Replicas share one put through a commit stream | Extended by [stream-by-default](decisions/commit/stream-by-default.md) |
| [erasure](decisions/commit/erasure.md) | An erasure deletes every copy, and survives crashes | Current |
| [late-put-after-erasure](decisions/commit/late-put-after-erasure.md) | Placeholders and tombstones keep delayed puts from storing erased content | Current. [cost](decisions/store/cost.md) exempts id pages without results |
| [log-layout](decisions/commit/log-layout.md) | Runs are written from memory, never read back | Current |
| [log-writer-split](decisions/commit/log-writer-split.md) | The parts of the commit path, and the assertions of the stream | Current |
| [slot-timing](decisions/commit/slot-timing.md) | The slot interval follows the load of a group | Current |
| [segment-size](decisions/commit/segment-size.md) | Holders compress each batch of a stream as a whole | Current |
| [busy-writer](decisions/commit/busy-writer.md) | Stream messages are urgent, and holders leave a busy writer; it has no thread of its own | Current |
| [zonal-latency](decisions/commit/zonal-latency.md) | Zonal slots of 5 ms or more by CPU load; no regional request for reads or meters | Current |
| [writer-choice](decisions/commit/writer-choice.md) | Stream writers announce their load, and surplus streams merge | Current |
| [stream-by-default](decisions/commit/stream-by-default.md) | The stream is always on; erasures, refused objects and denied requests under it | Current |
| [stream-congestion](decisions/commit/stream-congestion.md) | Segments, fallback roots and spills back off on a saturated link or a throttling store | Current |
| [zonal-quorum](decisions/commit/zonal-quorum.md) | A slot is saved in two of three zonal buckets; what a bucket with old data can and cannot do | Current |

## HTTP

| Decision | Subject | Status |
| --- | --- | --- |
| [admission-control](decisions/http/admission-control.md) | Requests are admitted by queueing delay, not by counts | Current |
| [send-windows](decisions/http/send-windows.md) | A backlog waits at its sender, behind a window that follows the receiver's rate | Current |
| [admission-queue](decisions/http/admission-queue.md) | A request waits, unparsed, before it is refused; cold keys are counted as keys | Current |
| [bulk-pacing](decisions/http/bulk-pacing.md) | Pacing bursts of values and listings | Current |
| [soak-latency](decisions/http/soak-latency.md) | Refused uploads, listings and large batches stay off the path of small writes | Current |
| [fleet-listings](decisions/http/fleet-listings.md) | Each key of a listing is read by its preferred owner | Current |
| [scoped-tokens](decisions/http/scoped-tokens.md) | Tokens with scopes and a prefix, from a JSON file that is polled | Current |
| [standard-senders](decisions/http/standard-senders.md) | Without the envelope, the HTTP status sums up the events | Current |
| [http-layer](decisions/http/http-layer.md) | Vert.x core without its router | Current |
| [http-memory](decisions/http/http-memory.md) | Bodies, responses and connections count against the memory budget | Current |

## Ledger

| Decision | Subject | Status |
| --- | --- | --- |
| [collection-answers](decisions/ledger/collection-answers.md) | Webhook ids that charge once across restores and settlements | Current |
| [job-edits](decisions/ledger/job-edits.md) | Edits keep due runs, and jobs catch up in order | Current |
| [late-events](decisions/ledger/late-events.md) | Old id runs are partitioned by timestamp | Current |
| [ledger-namespace](decisions/ledger/ledger-namespace.md) | The ledger's entries have their own namespace | Current |
| [ledger-usage-layout](decisions/ledger/ledger-usage-layout.md) | How meters and quarter hours are stored | Current |
| [previews-tiers-and-debits](decisions/ledger/previews-tiers-and-debits.md) | Invoice previews, tiered prices, and events in transactions | Current |
| [restored-invoice-numbers](decisions/ledger/restored-invoice-numbers.md) | Invoice numbers after a restore | Current |
| [restore-to-a-time](decisions/ledger/restore-to-a-time.md) | Restoring chosen organizations on a live fleet | Current |
| [run-claims](decisions/ledger/run-claims.md) | Stored run claims | Current |
| [void-and-period-end](decisions/ledger/void-and-period-end.md) | A void returns usage, and a period ends at an exact time | Current |

## Library

| Decision | Subject | Status |
| --- | --- | --- |
| [embedded-operations](decisions/library/embedded-operations.md) | Operator tools without the ledger; a replica without the application does not start | Current |
| [java-client](decisions/library/java-client.md) | Routing, retries and outcomes of the Java client | Current |
| [library-execution](decisions/library/library-execution.md) | Transactions, and the hop to the protocol thread | Current |
| [outbox-identity](decisions/library/outbox-identity.md) | Each outbox has a version and its own ids | Current |
| [quarantine](decisions/library/quarantine.md) | A command that stops its holders is quarantined on its key | Current |

## Membership

| Decision | Subject | Status |
| --- | --- | --- |
| [failure-detection](decisions/membership/failure-detection.md) | Ring monitors and the seal wait | Current |
| [fast-failover](decisions/membership/fast-failover.md) | The early fence, first-use work, huge pages and the tolerated stall | Current |
| [failover-stalls](decisions/membership/failover-stalls.md) | The profile of the survivors after a kill, and the index of a root without its deltas | Current |
| [failover-bursts](decisions/membership/failover-bursts.md) | Kills, pauses, partitions and S3's limits at 16 replicas: unpaced prefetches, early duplicates and hedged fallbacks | Current |
| [gossip-and-partitions](decisions/membership/gossip-and-partitions.md) | Gossip, relays and the partition rule | Current |
| [health](decisions/membership/health.md) | A replica gives up its keys if a peer would serve them better | Current |
| [joining](decisions/membership/joining.md) | Which replicas may join | Current |
| [fleet-size](decisions/membership/fleet-size.md) | Joins, mass starts, probes, the ingest and gossip at 400 and 1,000 replicas | Current |
| [partitions-and-overload](decisions/membership/partitions-and-overload.md) | Faster partitions, and no seals under overload | Current |
| [peer-keys](decisions/membership/peer-keys.md) | Peers authenticate without a secret in the bucket | Extended by [peer-tls](decisions/membership/peer-tls.md) and [fleet-size](decisions/membership/fleet-size.md#peer-keys) |
| [peer-tls](decisions/membership/peer-tls.md) | Peers use TLS with certificates that are pinned through the bucket | Current |
| [peer-transport](decisions/membership/peer-transport.md) | Peer connections that recover quickly from a partition | Current |
| [slow-replica](decisions/membership/slow-replica.md) | A replica that is too slow after a mass failure | Its withdrawal of a joiner is superseded by [transfer-scheduler](decisions/ownership/transfer-scheduler.md) |

## Operations

| Decision | Subject | Status |
| --- | --- | --- |
| [backup-memory](decisions/operations/backup-memory.md) | Exports, imports and fsck are bounded by bytes | Current |
| [default-off-switches](decisions/operations/default-off-switches.md) | What each switch gains, and why it is off | Current |
| [feature-level](decisions/operations/feature-level.md) | One feature level, and how it rises | Current |
| [fleet-scans](decisions/operations/fleet-scans.md) | Partitions of listings, exports, imports and fsck; one GET for each key | Current |
| [format-upgrade](decisions/operations/format-upgrade.md) | The upgrade to format 2 fences replicas of format 1 | Extended by [feature-level](decisions/operations/feature-level.md) |
| [hot-key-export](decisions/operations/hot-key-export.md) | Store reads of a key that is checkpointed continuously | Current |
| [import-format](decisions/operations/import-format.md) | JSON Lines with parts, so that a fragment is detected | Current |
| [restore](decisions/operations/restore.md) | Manifests, rounds and pauses of a restore | Current |
| [stage-timing](decisions/operations/stage-timing.md) | The stages of the same slow writes, from one run | Current |
| [start-up](decisions/operations/start-up.md) | The launcher and the class archive | Current |
| [stuck-work](decisions/operations/stuck-work.md) | Stuck work is reported, and permanent errors are not retried at full rate | Current |
| [one-core-compiler](decisions/operations/one-core-compiler.md) | The optimizing compiler on one core is optional, at a low priority | Current |
| [tracing](decisions/operations/tracing.md) | OpenTelemetry spans from the stage timing | Current |
| [warm-up](decisions/operations/warm-up.md) | A short warm-up before the join | Current |

## Ownership

| Decision | Subject | Status |
| --- | --- | --- |
| [crash-recovery](decisions/ownership/crash-recovery.md) | The recoverer sends each key's records with its offer | Current |
| [crash-takeover](decisions/ownership/crash-takeover.md) | The store round trips of a takeover after a crash | Current |
| [creation-marker](decisions/ownership/creation-marker.md) | A creation marker tells a deleted head from a new key | Current |
| [deleted-head](decisions/ownership/deleted-head.md) | A deleted head is an error, not a new key | Superseded by [creation-marker](decisions/ownership/creation-marker.md) once all keys are marked |
| [deploy-latency](decisions/ownership/deploy-latency.md) | The pace of moves on one-core machines | Current |
| [head-writes](decisions/ownership/head-writes.md) | The takeover's head put saves the waiting writes | Limited by [head-writes-and-history](decisions/ownership/head-writes-and-history.md) |
| [head-writes-and-history](decisions/ownership/head-writes-and-history.md) | No head saves a write while the history is on | Current |
| [early-end](decisions/ownership/early-end.md) | A key whose writes are saved is offered before its release | Current |
| [forward-tail](decisions/ownership/forward-tail.md) | A slow forward is not repeated; a starved holder gives up its busiest keys first | Current |
| [quick-deploy-routing](decisions/ownership/quick-deploy-routing.md) | First attempts skip members that cannot hold the key | Extended by [deploy-tail](decisions/ownership/deploy-tail.md) |
| [deploy-tail](decisions/ownership/deploy-tail.md) | The slowest writes of a quick deploy, traced; prefetches after a kill | Current |
| [fleet-restart](decisions/ownership/fleet-restart.md) | A restart of the whole fleet | Current |
| [graceful-stop](decisions/ownership/graceful-stop.md) | A stop that fails no HTTP request | Current |
| [reserved-rounds](decisions/ownership/reserved-rounds.md) | On a zonal stream, and for a large head, the holder puts the next head before its release | Current |
| [handoff](decisions/ownership/handoff.md) | CPU, not the protocol, limits a handoff on one core | Its pacing is superseded by [transfer-scheduler](decisions/ownership/transfer-scheduler.md) |
| [held-key-memory](decisions/ownership/held-key-memory.md) | The bound on held keys | Current; idle keys are released by [idle-keys](decisions/ownership/idle-keys.md) |
| [idle-keys](decisions/ownership/idle-keys.md) | Idle keys have no holder, and a due index wakes them | Current |
| [key-unloading](decisions/ownership/key-unloading.md) | A state is unloaded without a checkpoint | Current |
| [mass-failure](decisions/ownership/mass-failure.md) | The loss of a third of the fleet, with commit streams | Current |
| [saturated-survivors](decisions/ownership/saturated-survivors.md) | The work and the queues of a survivor after a mass failure | Current |
| [takeover-cpu](decisions/ownership/takeover-cpu.md) | Waiting writes precede the other work of a failover; small runs are read whole | Current |
| [rendezvous-hashing](decisions/ownership/rendezvous-hashing.md) | Rendezvous hashing for each key | Current |
| [hot-keys](decisions/ownership/hot-keys.md) | Relays and pacing for the forwards of a hot key | Current; load-classes replaces the choice of relays |
| [load-classes](decisions/ownership/load-classes.md) | Relays, streams and merges go to members with spare CPU; hot keys at 400 replicas | Current |
| [dominant-keys](decisions/ownership/dominant-keys.md) | The busiest keys are pinned, and their holders select their successors | Current |
| [withdrawal](decisions/ownership/withdrawal.md) | A replica with a backlog sheds HTTP requests before keys; stolen time in the simulator | Its bounds are superseded by [yielding](decisions/ownership/yielding.md) |
| [yielding](decisions/ownership/yielding.md) | One rule bounds withdrawals, weight reductions and voluntary seals by the peers' capacity | Current |
| [weights](decisions/ownership/weights.md) | Weighted placement, and a slow replica that lowers its own weight | Extended by [withdrawal](decisions/ownership/withdrawal.md) and [dominant-keys](decisions/ownership/dominant-keys.md) |
| [takeover-prefetch](decisions/ownership/takeover-prefetch.md) | Takeovers prefetch during the seal wait | Current |
| [transfer-scheduler](decisions/ownership/transfer-scheduler.md) | Member states, and one scheduler for all moves | Current |

## State

| Decision | Subject | Status |
| --- | --- | --- |
| [loss-epoch](decisions/state/loss-epoch.md) | Procedures that drop saved writes raise one epoch; cursors name their cluster; nothing regional depends on a zonal write | Current |
| [change-history](decisions/state/change-history.md) | Change records, their archive in 16 partitions, and consistent cuts | Current |
| [messages](decisions/state/messages.md) | Messages are outbox entries with receipts by sequence number; transfers are opt-in | Current |
| [message-window](decisions/state/message-window.md) | A sender attempts the first 1,024 pending messages of a pair, and each receiver has its own permits | Current |
| [history-memory](decisions/state/history-memory.md) | Merges of the history keep parts of blocks, and every step reserves its memory | Current |
| [standby](decisions/state/standby.md) | A standby cluster follows the history, and a promotion fences the primary | Current; its cost at full scale is open |
| [verified-promotion](decisions/state/verified-promotion.md) | A promotion infers no loss, checks before its fence, and compares every key after it | Current |
| [past-reads](decisions/state/past-reads.md) | Past states, events, usage over time and the change feed | Current |
| [clearing-a-key](decisions/state/clearing-a-key.md) | A clear logs one flag, not a tombstone for each entry | Current |
| [complete-id-records](decisions/state/complete-id-records.md) | Id records have their round and a submission tag | Current |
| [id-collisions](decisions/state/id-collisions.md) | Reused request ids are found by checkpoints | Current |
| [id-expiry](decisions/state/id-expiry.md) | Request ids expire by wall clocks, also on idle keys | Extended by [clocks](decisions/time/clocks.md) |
| [memory-budget](decisions/state/memory-budget.md) | One memory budget replaces separate limits | Current |
| [paged-state](decisions/state/paged-state.md) | Head buffer, page size and cache | Current |
| [request-id-index](decisions/state/request-id-index.md) | Filters and merges of the request-id index | Its age clock is superseded by [id-expiry](decisions/state/id-expiry.md) |
| [filter-memory](decisions/state/filter-memory.md) | The least memory of the id filters; narrowing by use, block indexes and ribbon filters | Current |
| [saved-rejections](decisions/state/saved-rejections.md) | A rejection is saved under its request id | Current |
| [submission-ids](decisions/state/submission-ids.md) | Submission ids tell an internal resend from a caller's retry | Its table in memory is superseded by [complete-id-records](decisions/state/complete-id-records.md) |

## Store

| Decision | Subject | Status |
| --- | --- | --- |
| [azure-dialect](decisions/store/azure-dialect.md) | Block blobs behind the same HTTP client, without Azure's SDK | Current |
| [cost](decisions/store/cost.md) | The bill by cause; checkpoints of full buffers, id pages without placeholders, truncated filters | Its choice of filter widths is superseded by [filter-memory](decisions/state/filter-memory.md) |
| [shard-layout](decisions/store/shard-layout.md) | Each shard records its position | Current |
| [store-addresses](decisions/store/store-addresses.md) | Requests are spread over the store's IP addresses | Current |
| [store-client](decisions/store/store-client.md) | The store client writes HTTP and signatures itself, and opens few connections at a time | Current |
| [store-concurrency](decisions/store/store-concurrency.md) | A concurrency limit that ignores random throttling | Current |
| [store-contract](decisions/store/store-contract.md) | Each violation of the store contract gives a named error | Current |
| [store-limits](decisions/store/store-limits.md) | Commits under S3's request limits | Current |
| [store-stack](decisions/store/store-stack.md) | One health table, and one HTTP store with dialects | Current |
| [directory-buckets](decisions/store/directory-buckets.md) | A dialect with sessions that a timer renews; refused as the regional store | Current |

## Structure

| Decision | Subject | Status |
| --- | --- | --- |
| [breadth](decisions/structure/breadth.md) | Features at ten times their size, and a review of replaced checks | Current |
| [core-structure](decisions/structure/core-structure.md) | The core has layers and no cycles | Continued by [packages](decisions/structure/packages.md) |
| [manual](decisions/structure/manual.md) | The manual's layout, and where its details went | Current |
| [node-and-engine](decisions/structure/node-and-engine.md) | The process and its engine are separate classes | Current |
| [packages](decisions/structure/packages.md) | Packages by job, and test tools under `tools/` | Current |
| [several-engines](decisions/structure/several-engines.md) | A replica is one member with a log for each engine | Current |
| [runtime-threads](decisions/structure/runtime-threads.md) | The threads of a replica | Current |

## Testing

| Decision | Subject | Status |
| --- | --- | --- |
| [acceptance](decisions/testing/acceptance.md) | A black-box checker that shares no code with the product | Current |
| [chaos-checker](decisions/testing/chaos-checker.md) | Checking histories of real processes without a search | Current |
| [ci-cores](decisions/testing/ci-cores.md) | Concurrent CI checks have disjoint cores | Current |
| [combined-recoveries](decisions/testing/combined-recoveries.md) | Restores, promotions and accepted losses in one simulation | Current |
| [emulator-storage](decisions/testing/emulator-storage.md) | The emulator has its own segment files | Current |
| [fast-tier](decisions/testing/fast-tier.md) | Slow test classes are tagged, and a profile excludes them | Current |
| [fuzzing](decisions/testing/fuzzing.md) | Fuzzing parsed messages, not bytes | Current |
| [load-generator](decisions/testing/load-generator.md) | An open-loop generator that verifies every total | Current |
| [simulated-cpu](decisions/testing/simulated-cpu.md) | CPU time in the simulator | Current |
| [simulated-ledger](decisions/testing/simulated-ledger.md) | The ledger's commands in the simulator | Current |
| [simulator](decisions/testing/simulator.md) | A deterministic simulator of the production protocol | Current |
| [soak](decisions/testing/soak.md) | All limits at once, while replicas are killed | Current |

## Time

| Decision | Subject | Status |
| --- | --- | --- |
| [clock-steps](decisions/time/clock-steps.md) | Delays restart after a step of the clock | Current |
| [clocks](decisions/time/clocks.md) | The time is the interval between the host and the store; request ids expire by a third clock | Current |
| [cron-daylight-saving](decisions/time/cron-daylight-saving.md) | Cron runs once for each period across daylight saving | Current |
| [timer-backlog](decisions/time/timer-backlog.md) | The pace of jobs that are due on every key | Current |
| [timers-and-outbox](decisions/time/timers-and-outbox.md) | Timers and the outbox are entries of the state | Current |
