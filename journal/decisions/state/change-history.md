# Change history and consistent cuts

Status: records, the archive, retention and erasure are built ([docs/history.md](../../../docs/history.md)). [Build order](#build-order) says what remains.

## Problem

- An application moved credits between keys through the outbox. A restore of its live export turned 13,590 credits into 13,580. `LiveExportTest` shows that fault with 40 keys.
- After the loss of a bucket, 342 of 884 acknowledged events remained. No organization can return to an earlier state, and an invoice line has no events behind it.

The store has only each key's latest state. A `Delta` merges writes and has no times, and rule 12 deletes replaced pages. The budget for a history is $0.02 for each million writes plus
storage, 5 ms of p99 and 20% of the batch throughput. A standby may lose 10 s of writes.

## The record

Each write emits one change record, which `KeyState.captureChange` prepares. The record is saved by the commit of its write, so it has that commit's fencing, and (key, version) identifies it.

| Part | Needed by |
| --- | --- |
| Version, round, causal time | Order, the detection of gaps, cuts |
| Request id with its text, hash, result | A standby's deduplication; the events of an invoice. The state has only a fingerprint, so the text must now travel with the request |
| Command, version, input | The feed; events with their properties |
| The new value of each written entry | A standby, which applies records without application code |
| The old value of each written entry | Past reads and restores, which undo records from the present state and so need no base snapshot |

A replay of commands would make records smaller, but needs every past version of the application's code. A blind `put` does not read the old value, and must not start to.
Its record has that value if the leaf is cached, and marks it unknown otherwise. I dropped the plan to let a checkpoint add it later: that record would have no version and no time. An erasure is a record without old values, and ends the key's history.
Timers and outbox entries are entries, so they need nothing more.

## The archive

### Measurements

A standalone prototype encoded 675,000 generated events, which is 30 minutes of one replica at the reference scale: 375 writes/s on 5,000 keys. An event has a random UUID, one of three meters, a quantity,
a timestamp and 78 bytes of JSON properties. It writes two entries, with new and old values. Blocks have 64 KB. CPU is thread time for grouping, encoding and compression, in three runs with different seeds on a busy machine.
Each zstd block was decompressed and compared. The prototype has no request hash, result or round, and is not in the repository.

| Object | Codec | Bytes for each event: uniform; Zipf 0.99 | CPU in µs, uniform | Zipf |
| --- | --- | --- | --- | --- |
| Log, 5 s, arrival order | None | 217; 218 | 0.18, 0.14, 0.12 | 0.22, 0.26, 0.18 |
| Log, 5 s, arrival order | Deflate 1 | 80; 80 | 2.5, 2.6, 2.3 | 2.4, 2.1, 2.3 |
| Log, 5 s, arrival order | zstd 1 | 69; 69 | 0.69, 0.77, 0.73 | 0.78, 0.59, 0.74 |
| Log, 5 s, by key | zstd 1 | 67; 61 | 0.65, 0.73, 0.70 | 0.71, 0.65, 0.65 |
| Log, 10 minutes, by key | zstd 1 | 55; 55 | 1.3, 1.3, 1.1 | 1.1, 1.1, 1.0 |
| Key, 5 s | zstd 1 | 167; 112 | 5.5, 5.4, 5.3 | 2.9, 3.4, 3.0 |
| Key, 30 minutes | zstd 1 | 55; 55 | 1.3, 1.5, 1.3 | 1.3, 1.2, 1.5 |

Decompression of large blocks takes 0.12 to 0.38 µs. Of the 55 bytes, the entries take 14 and the properties 9; the random id alone has 15 that no codec removes. The JDK's Deflate takes three times the CPU
of zstd, for 17% more bytes, so the archive is worth a dependency on zstd.

### Costs of the first design

These are computed, at the reference scale of 400 replicas, 2 million keys and 150,000 writes/s. By rule 20 an object costs two puts and a GET, $10.40 a million, so the budget allows one object for 520 writes.

| Layout | $ for each million writes | A past read over 35 days | Feed and standby | Erasure |
| --- | --- | --- | --- | --- |
| Key, 30 minutes | 0.077; Zipf 0.078 | 1,680 objects | 30 minutes late, and must list 2 million prefixes | Deletes one prefix |
| Key, 5 s | 8.6 | 190,000 objects | 125,000 objects a second | Deletes one prefix |
| Log, 5 s | 0.0055 | Searches 605,000 objects | 80 objects a second | Rewrites up to 190,000 objects, 24 GB |
| Log, 5 s, merged each hour | 0.0058 | 840 indexes and ranges | The same | Rewrites 840 objects, 62 GB |
| **Log, 5 s and 10 minutes; then key, 6 hours** | **0.013** | 140 objects of the key, and up to 156 recent ranges | The same | Deletes one prefix, and rewrites up to 156 objects, 460 MB |

Neither kind of archive suffices alone. Archives of keys cost four times the budget and are too late for a standby. Archives of logs make an erasure rewrite tens of gigabytes, which does not fit its 2 minutes.
Erasure by the deletion of an encryption key would allow them, but an erasure promises to delete every copy. The first design had three tiers:

1. **Interval objects**, `changes/<log>/<number>`. The holder puts one every 5 s or at 8 MB, sorted by key, with an index: $0.0055. The feed and the standby read these.
2. **Merged objects.** The holder merges 10 minutes of interval objects, and skips those of 8 MB: $0.0003.
3. **Key objects**, `history/<key>/<first version>-<last version>`. Every 6 hours, each member reads one range of key hashes from all logs' objects ($0.0007), and puts one object for each key ($0.0064).
   This must span logs: a deploy moves each key, and an object for each key and hourly holder would cost $0.04. Retention deletes whole key objects. The ranges are also the feed's and the standby's partitions.

Storage for 35 days adds $0.0015. Sixteen replicas with 15,000 writes/s on 80,000 keys pay $0.005. Three replicas with 100 writes/s on 10,000 keys pay $0.11, over the budget but small beside their commits.

Batches take 14 to 17 µs of CPU for each write, so 80% of their throughput leaves 3.6 to 4.3 µs. A saturated log skips tier 2, and tiers 1 and 3 take 2.0 to 2.7 µs: 84 to 89%.
At the throughput target of a million writes/s the same work leaves 75 to 80%, a miss. Neither figure includes the upload, or the 217 bytes that each write adds to its commit. At the reference scale a segment of 150 writes grows by
33 KB, which is 5 ms in the store model and the whole latency budget. So a batch's records must be compressed before the commit, and both figures measured on real processes before history is on by default.

### What replaced the tiers

Working out the first design's reads and erasures showed three faults. A key's recent records are in any of 400 logs, and finding them needs a chain of pointers through heads, which idle keys do not have.
An erasure must rewrite objects of retired logs, which nobody owns. A feed that is over 6 hours behind must list every key's prefix.

| Option | Verdict |
| --- | --- |
| Objects for each key, as above | Cheapest erasure, but the three faults |
| A tree of hash prefixes, in which each level pulls from its parent | An erasure must walk every level against concurrent pulls, and a hot key never splits |
| **16 partitions, each a list of sorted runs in order of time, under one manifest** | Chosen. One compare-and-swap orders ingests, merges, erasures and expiry. One merge of sorted sources serves these and both reads |

A cursor is a time, so it survives merges. An erasure is only a record: its ingest causes the rewrite, and the key's holder polls for the result. The price is that an erasure rewrites one file of 2 MB in each of up to
about 220 runs, where key objects needed one deletion; files with only that key are dropped unread. That time was not measured with 35 days of data.

Each partition reads a range of every interval object, so 16 partitions cost $0.0034 for each million writes at 1,900 writes an object, and 256 would cost $0.055. The name of an interval object has its section lengths, which saves
a second GET. With 400 replicas, 16 of them do all merges.

### Where a record waits for the archive

| Option | Verdict |
| --- | --- |
| In the key's `Delta`, like its request ids | Needs no rule for runs, trims or heads. But every offer, takeover and recovery would carry 5 s of records, so handoffs and failovers pay |
| **Beside the batch, in the log** | Chosen. Takeovers never see them. Each batch is [compressed](../commit/segment-size.md), and a root compresses its small batches again together |

That choice needed three rules.

- **Large writes.** A batch can have the record of a write that still waits for a run. The holder archives only saved batches, and a recoverer drops records above the listing's version. A record above 128 KB has its own object, so no root, segment or merge holds one.
- **Writes in a head** (rule 22) have their records in that head until the acquire logs them. If the holder dies first, only the next takeover finds them, up to a minute later. Holding the closed time until then would stall the feed after
  every crash, and for good behind one damaged key, so those records get new times. An acknowledged write can therefore appear later in the history than it happened. Erasures and requests with a causal time never use a head.
  An idle key has no custodian that would cause the next takeover, so its first write needs a commit while history is on.
- **Closed and archived are separate times.** My first version archived only up to the closed time. One head put that kept failing would then have filled the root, and stopped all writes of the replica.

### Models and checks

`model/closure.pml` and `model/archive.pml` have rules 45 to 52, and each of their mutants fails. Two listings of the interval objects are necessary: with one before the members, a log that retires in between is lost, and with one after them,
a log that joins in between starts below the closed time. The simulator follows the partitions and reads keys during all faults. Its first 500 seeds found one fault: a partition ingested only one step before each round of merges, so
a backlog delayed erasures beyond 2 minutes. Ingests now catch up first.
A later seed hid a head during its put. The log took the absent head for a lost put and stopped holding its closed time, so the restored head violated rule 49. Only a readable head of another attempt now ends that hold.
Another read a key whose last record was only in a head, after the closed time had passed it, and reported a permanent gap. A read now knows that such a record may still get a later time.

### Measurements of the built archive

Real processes shared four cores with the emulator and the generator, on a busy machine. "Off" is `--history-retention 0`, which still puts empty interval objects. The events have no properties.

| Figure | On | Off | Budget |
| --- | --- | --- | --- |
| Batches of 100, one replica on two cores, 22 s of warm-up, writes/s | 157,000; 143,000 | 216,000; 190,000 | 80%: **missed**, 73 and 75% |
| The same with 15 s of warm-up, at an earlier commit | 129,000; 147,000 | 208,000 | 62 and 70% |
| Replica CPU for each such write, µs | 9.7; 10.9 | 6.6; 7.6 | |
| Write p99, three replicas at 1,125 writes/s, ms | 90; 95 | 89; 100 | 5 ms more: met |
| Requests under `changes/` and `history/` in those runs, $ for each million writes | 0.022; 0.017 | 0.005; 0.005 | $0.02 more: met by these requests |
| Segments in those runs, $ for each million writes | 0.45; 0.65 | 0.22; 0.22 | **Unexplained** |
| One key at 50,000 writes/s, 512 MB heap: peak heap after GC, MB | 219 | 170 | Met |
| The same: p99 of that key; of its neighbors, ms | 537; 242 | 379; 127 | **Missed** |
| The same: refused attempts, with the warm-up; all were retried | 193,000 | 2,000 | |
| Simulated deploy of 16 replicas: handoff; bracketed p99, ms | 93; 103 | 96; 101 | |
| The same: p99 in the first second after a crash, ms; requests of the archive, $ | 161; 0.010 | 188; 0 | |

- Both small fleets with history ran two or three streams, and both without it ran one. The simulated fleet's segments did not change. My guess, not verified: the start on shared cores marks a writer as busy, which lasts 5 minutes.
- With the cores shared with other tests, the hot key reached only 25,000 writes/s, and writes timed out. The heap peaked at 414 MB. That run has no counterpart without history.
- The throughput profile has no single gap. Each record is compressed three times, for its commit, its interval object and its run, and the replica uploads 680 bytes for each write in place of 260. The figures omit the two later merges.
  Untried: sorting a large commit's records at once, so that its blocks go into the interval object unchanged; and moving a hot key's records into its run, as its deltas are.
- At saturation, roots are the likely source of most added uploads. One replica at 110,000 writes/s built only 2.5 interval objects a second, and each of its 12 roots a second repeated the records that waited. It uploaded 1,000 to 1,170 bytes for each write, against 340 to 400 without history.
  Each 256 KB step of a build waits for the saturated event queue. With at most four steps, it built 9 objects a second and uploaded 760 to 990 bytes. That was not kept: on a busy machine, three runs of each did not show a gain in throughput.
- The first version let all partitions ingest in the same second with 32 requests each, which raised the simulated p99 of those seconds from 78 to 173 ms. Four requests at a time and a jitter removed that.
- A reader that was behind listed `changes/` and the members for every run, and could not catch up on a store with short pages. It now lists only beyond the manifest's end.

## Cuts

A transfer is four writes: the sender's enqueue, its attempt, the receiver's credit, and the sender's completion. A cut is consistent if it has no credit without its enqueue, and no completion without its credit.
A restore then delivers each pending entry again, and the receiver's request ids drop the repetitions.

### Causal time

Each write gets a hybrid logical time: the maximum of the holder's clock, the key's previous time, and the time in the message or answer that caused the write. A duplicate's answer has the receiver's time too.
A key's time is part of its state, so it survives a takeover. Each interval object has a **closed time**, up to which its log will add no write. A later round must start above its predecessor's closed time, and a new log
above that of all logs. The cut at time T has each key's writes up to T, and is complete once every log has closed T. A wrong clock makes T inexact, and never the cut inconsistent.

Spin finds no violation in 20,306 states, with three keys, two chained transfers, repeated attempts and arbitrary clocks. It finds one for each of five mutants: no time in the message, in the answer or in a duplicate's answer, a time
that a takeover loses, and a cut that is read before it is closed. That model closes each key, and `closure.pml` the logs.

### Outbox handlers

My first plan was to use causal time for exports too. It covers only messages that the library carries. A handler is application code: it can reach the receiver through another process, a queue or HTTP, and no time follows it.
For those, only the sender's side can be controlled.

| Option | Verdict |
| --- | --- |
| Read changed keys again until none changes | Never ends under load, since each newer state has newer credits |
| Keep completed entries, and deliver them again after a restore | Repairs a lost transfer, but not a credit without its debit |
| Delay each attempt by the clocks' error | Puts a clock into a safety rule |
| Every replica acknowledges a barrier | Needs a rule for each join, seal and rejoin during the export |
| Keep a snapshot at each holder | Changes checkpoints and rule 12, and history replaces it |
| Only detect deliveries | Correct, but no export of a busy fleet succeeds |
| **Detect deliveries, and suspend them by a lease** | Chosen. Detection alone decides the result, so the lease may be late, lost or ignored |

A write that starts an attempt or saves an answer stores its version as the key's **delivery version**. The export reads those of all keys, scans the keys, and reads them again. If none has changed, every credit during the scans has an
enqueue from before them, and so has every completion a credit. Spin finds no violation in 147,171 states. It finds one if attempts or completions are not recorded, if an erasure drops the delivery version, or if either read is merged into the scan.

The **delivery barrier** is a lease in `cluster`, which replicas already read every 10 s, so it costs no request while no export runs. An outbox that declares an external receiver, as the ledger's do, is neither recorded nor suspended.

In 150 seeds under all simulated faults, 50 of the 219 readable exports without a barrier were inconsistent, and each of them was refused. With a barrier that began 0.5 to 3 s earlier, 205 of 222 were accepted.
The delivery version adds 11 bytes to two writes of each internal delivery. Its CPU and the time of the two further reads were not measured.

A replica first recorded deliveries only once it knew of feature level 3, so one that stalled from before the rise until during an export could deliver undetected.
It now records them at every level. Release 0.2.0 never reads that entry, but drops it in a clear. That is harmless: an export compares key versions instead until that release is fenced.
Waiting after the rise would only have moved the gap, since a stall has no bound.

The barrier's price is that transfers wait for the whole export, and that each key is read three times. With change records, the barrier surrounds only the choice of T: the export scans without it, and undoes each key's writes after T.
The records then also show whether a delivery happened around T, which replaces the two further reads. A standby or a restore to a past time has no barrier, so it conserves only transfers that use the library's messages.

## Build order

1. Delivery versions and the barrier: built, as rule 39.
2. Causal time in writes, responses and heads, and change records in commits: built.
3. Interval objects with closed times, and their recovery: built.
4. Partitions with merges, retention and erasure: built.
5. [Past reads](past-reads.md) and the [restore of chosen keys](../ledger/restore-to-a-time.md): built. Snapshot exports at a past time are not.
6. `replicate`, which applies interval objects up to the lowest closed time, and `promote`.
7. `transaction.send`, with a sequence number for each sender and the causal time. It needs only step 2.

Everything stored needs a feature level, and the simulator checks each past read and cut against its reference model.
