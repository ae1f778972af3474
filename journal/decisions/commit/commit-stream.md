# The commit stream

## Problem

Each replica overwrites its root 20 times a second at any load. At the reference load that is 9,600 puts a second and about
$135,000 a month. Only one root can be in flight, so a write often waits for two puts, and the p99 is above the store's own.

## Options

A prototype of the data path alone, with 16 holders at 375 writes/s on the emulator's `s3-standard`. Costs exclude checkpoints, which add $0.04.

| Option | p50 | p99 | $ per million writes |
| --- | ---: | ---: | ---: |
| A root every 50 ms | 63 | 129 | 0.313 |
| A root every 400 ms | 242 | 450 | 0.047 |
| A stream for each replica, a put every 20 ms | 42 | 79 | 0.687 |
| A shared stream with one hedged put in flight | 70 | 151 | 0.044 |
| A shared, pipelined stream without repetition | 51 | 119 | 0.062 |
| The same, with each segment repeating what is unconfirmed | 49 | 90 | 0.062 |
| **The same, with window 16, resends, and spills at 128 KB** | 48 | 87 | 0.052 |

On 16 separate one-core machines the last row had p99 93 to 102 ms, against 136 to 150 ms.

### What failed in the prototype

| Setting | Result |
| --- | --- |
| A message for each write | The writer's core was full; p99 130 to 140 ms |
| A message on each confirmation | p99 115 ms |
| A send lead no longer than the round trip | Batches miss their put; p50 65 ms |
| Window 8, and 0.2% of the puts 1 s late | p99 753 ms: one slow put stops the stream. With a resend, 88 ms |
| Unlimited repetition on a capped link | p50 9 to 12 s. With no new put above 96 KB unconfirmed, 1.1 to 1.6 s |
| Unlimited resends and fallback roots on that link | p50 8 to 14 s, like root commits alone |
| The writer on the task queue of a thread that is 85% busy | p99 359 ms, against 90 ms on its own thread |
| Fully correlated put latencies | p99 115 ms, against 149 ms for roots |

### What failed in the models

The first wording of the rules had these faults.

| Rule | First wording | Counterexample | Correction |
| --- | --- | --- | --- |
| 16 | The fence covers a window from the first empty slot | A segment fills that slot before the tombstone does, so the writer may go one slot past the fence. A saved write is lost | Count from a tombstone |
| 18 | The recoverer fences from the highest listed segment, and deletes | A running writer deletes the listed slots, so the tombstones go behind it. A saved write is lost | No such fence. A holder reads the writer's root after its attach root is saved |
| 13, 17 | Only batches wait for the attach root | A read is confirmed under an attachment that no sealer has fenced | A batch confirms a read |
| 17 | The holder looks for its release in the root | The release is in a slot, and a stale read is answered | It uses its own batches |
| 13 | Batches wait for the root that references a large write's run | A takeover combines the earlier root with the later release, and misses the run | The batch references the run, and a takeover reads the root again |

## Decisions in the implementation

| Question | Options | Choice |
| --- | --- | --- |
| Choosing a writer | Compute the number of streams from gossiped loads and zones; or ask in one fixed order, and let a full writer refuse | The second. Views and member objects stay as they are |
| Names of slots | A prefix of their own; or the writer's log | The log. Shards, the audit trail and the LIST of a retirement then cover them, and a fleet without streams sends no further request |
| A read of a root that changes faster than slots can be read, as a suspect's does | Start over without bound; or accept the second successor of the first root | The second. That root was built after the read began. `retention.pml` checks it, and fails if the first successor is accepted |
| Erasure | Wait until every pin has passed a barrier, twice; or end the stream | End it. A delayed message could otherwise put an erased write into a new segment. Each erasure therefore cost the fleet about a second of root commits. [Superseded](stream-by-default.md) by the barrier |
| A writer that resumes after its seal | Its segment puts are conditional, but on an empty slot | They pass the `UploadGate` like runs |

`retention.pml` adds the deletion of runs that a batch references, checkpoints and custody: 46 million states without a violation, and 5 mutants that fail.

## Results

Real processes on one shared machine that other work kept 36 to 83% busy: `bench` with 16 replicas, 6,000 writes/s, 16,000 small uniform keys and
the Java client, 20 s after 25 s, alternately. Runs this short leave out checkpoints, so add $0.04.

| | p50 | p99 | Owner read p99 | $ per million writes | MB uploaded | Replica CPU, µs per write |
| --- | --- | --- | --- | --- | --- | --- |
| Off | 66; 67; 66 | 133; 134; 134 | 129; 139; 139 | 0.318; 0.317; 0.319 | 201 to 203 | 403 to 430 |
| On | 54; 54; 54 | 97; 92; 91 | 100; 90; 93 | 0.099; 0.057; 0.057 | 77 to 80 | 371 to 387 |

The first run had 50 more puts a second, which is a second stream. I did not trace why its group split; a holder searches again only after 30 to 90 s.

`chaos` with 5 replicas, 150 s of kills, pauses, partitions and late puts, and one seed: `check` found no violation in either mode. Events with their retries had
p50 98 ms in both, and p99 2.4 s with the stream and 5.2 s without. The faults differed, so that is no gain. 10,000 simulator seeds with streams passed.
On a later commit, 3 of 6,500 more missed the deadline for a backlog of about 100 jobs on one key, and lost nothing. In two of them the holder used no stream meanwhile. The cause is open.

Single changes, in the simulated fleet:

| Change | Result | Kept |
| --- | --- | --- |
| Send lead 4 ms in place of 2 | p50 62 to 56 ms, p99 107 to 96 ms. With 7 ms: 57 and 95 | Yes |
| A fence reads 112 slots at once, to save round trips | Worse: p99 2.3 to 2.4 s after the loss of a third, against 1.7 to 2.0 s with 32. Each GET costs a one-core sealer 1 ms | No |
| A read of a sealed log skips the prefetch that is still reading its slots | No gain | No |
| Measure a holder's load over the time since its previous batch | After a stall the holders looked too busy to share, and wrote up to eight streams: 106 to 407 puts/s. Now 53 to 57 | Yes |

## Open: a saturated link

Since settled by [stream-congestion](stream-congestion.md).

Eight simulated replicas upload about 1.1 MB/s with a stream. With the link capped for 15 s no write failed, and the p99 was normal 5 s later, but the p50 was, for two seeds:

| | 1.2 MB/s | 1.5 MB/s |
| --- | --- | --- |
| Roots alone | 0.4; 0.4 s | 0.3; 0.3 s |
| The first implementation | 5.9; 5.5 s | 4.1; 4.4 s |
| **Roots of an attached log are hedged only after 500 ms** | 5.0; 5.8 s | 2.3; 2.7 s |
| The same, and a holder stays on a working stream while its roots are slow too | 4.9; 5.9 s | 2.7; 4.6 s |
| The bold row with spills at 32 KB | 2.8; 3.0 s | 1.9; 2.3 s |

A burst of spills delays the segments by 150 ms, and the whole group then commits roots of about 65 KB at once. I had guessed that repeated fallbacks were the cause,
but the first one already fills the link, and the roots grow while the spills wait behind them. Fallback roots have no budget yet.

Also not built: a thread of its own for the writer.
