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
| Erasure | Wait until every pin has passed a barrier, twice; or end the stream | End it. A delayed message could otherwise put an erased write into a new segment. Each erasure therefore costs the fleet about a second of root commits |
| A writer that resumes after its seal | Its segment puts are conditional, but on an empty slot | They pass the `UploadGate` like runs |

`retention.pml` adds the deletion of runs that a batch references, checkpoints and custody: 46 million states without a violation, and 5 mutants that fail.
