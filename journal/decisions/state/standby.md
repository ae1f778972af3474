# A standby cluster

[The manual](../../../docs/standby.md) has the behavior, `model/standby.pml` the model, and `StandbySimulation` the faults and checks.

## Problem

The loss of a bucket lost every write since the last export: 342 of 884 acknowledged events in one trial. The restore procedure told the operator to repeat those writes by hand, from a record that nothing produced.
A move to other buckets needed an outage for a full export and import. The targets are 10 s of saved writes at risk, and service within 60 s.

## Design

A standby is an ordinary bucket of idle keys, so `get`, `export` and `fsck` work on it, and a promoted fleet has no log to recover. Each of the history's 16 partitions passes through two stages.

1. **Ship.** Every 1.5 s, the closed records are copied to an **inbox**, a second archive under `standby/`. One object, `standby/progress`, has each partition's shipped time. Their minimum is the **cut**.
2. **Apply.** Every 20 s, the records up to the cut are replayed on the keys' heads, and then moved to the standby's own archive.

One stage cannot work: a primary that is lost in the middle of a pass leaves the heads at different times. Shipping into the archive itself was the first design. It needs a truncation at the promotion and
a fence of late shippers, and an erasure's rewrite would stall the shipping for seconds. With the inbox, the archive never has a record after the cut, and `PartitionMaintainer` runs on it unchanged.

No process has a lease or local state. A process that rewrites a key acts as its holder for one round (`KeyRound`), and the head's ETag stands for the open log of rule 20. Checkpoints, merges and erasures are thus the replicas' code.
Versions without records (the first copy, imports, a gap) are copied page by page. Such a copy waits until the cut has reached its last write, which replaces a "minimum recovery point" during which the standby could not be promoted.

| Rule | Why the simpler design fails |
| --- | --- |
| 53. Every write of a primary with a standby has a record in a log, or a copy request. Copies begin once each open log has acknowledged the standby | A write in a takeover's head (rule 49) reaches the archive only with the key's next holder. A fence would have to swap every held key's head to find it |
| 54. No head or archive of a standby is after the cut. A key that lacks a version before the cut is stored as missing | A cut needs every cause. `CausalFloor` gives the writes of outbox handlers their causes |
| 55. The primary's archive drops the records before an erasure only after the standby has applied that erasure | Otherwise the last writes before it vanish unread, with their request ids, and a cut before the erasure silently lacks them |
| 56. A fence sets the successor, puts `members/fence`, and then lists and seals the logs. One compare-and-swap freezes the cut | A join lists the members anyway, so the fence costs it no request. A seal from another region loses every race against a busy root, so replicas also stop by themselves |
| 57. The first attempt of an external outbox entry waits for the cut | A charged invoice that the standby lacks is billed again under another id, which no provider deduplicates. The rule also keeps a primary that runs on after a promotion from charging |

Invoice numbers reuse the offset of a lossy restore, so no answer waits for the other region. Rules 55 and 57 make erasures and webhooks depend on the replicator. That is the price of their guarantees, and `--detach` ends it.

## Measurements

`benchmarks/promotion.py`: two emulators with `s3-standard` latency, 80 ms between the regions, two replicas in each, Zipf traffic over HTTP, and five collected invoices a second.
All processes shared three cores and had only the first compiler. Each row is one run. Every run resends all events and invoices, and had exact totals, unique invoice numbers and one charge for each invoice.

| Primary | Load | First copy | Lag, median and maximum | Promoted | Serving | Lost |
| --- | --- | --- | --- | --- | --- | --- |
| Reachable | 200 keys, 500 events/s | 22 s | 4.4 s, 6.4 s | 9.7 s | 14.5 s | Nothing of 22,271 events |
| Killed | The same | 22 s | 4.5 s, 6.5 s | 14.9 s | 20.0 s | The last 2.5 s: 1,218 events and 10 invoices, none of them charged |
| Reachable | 17,432 keys, one with 10 million request ids; 2,000 events/s | 76 s | 3.8 s, 6.9 s | 13.0 s | 18.3 s | Nothing of 210,913 events |
| Killed | 4,728 keys, 1,000 events/s, two partitions, beside a test suite | 53 s | 5.6 s, 8.7 s | 16.9 s | 22.4 s | The last 4.5 s: 4,625 events and 18 invoices, none of them charged |

The times count from the command's start or the kill, and the killed cases include the 10 s timeout. The lag's floor is the closed time, which is up to 5 s old, plus four round trips.

The standby's store got 25 to 30 puts and 8 listings a second with 200 keys, and 1,131 puts and 57 listings in the large run, in which many keys were new and needed a creation marker too.

## What this design costs at full scale

Not measured. The cost is one get and one put for each changed key and interval. With 150,000 writes a second spread evenly over 2 million keys, 1.55 million keys change in 20 s: 78,000 puts a second, or $2.60 for a million writes,
where the primary pays about $0.10. An interval of 10 minutes costs $0.11, but leaves a promotion 2 million heads, which 16 processes would not write in 60 s. So at that scale this design meets the time or the cost, and not both.

Two designs meet both, and were not built:

- Standby heads name a sealed log that has their later deltas, so that a promotion only seals, and takeovers replay on demand. It needs run merges, custody and erasure for logs of 100,000 keys.
- Replicas run on the standby and apply records as writes. It reuses everything, but needs a second fleet, and a mode without timers in the engine.

## What failed

- Two replicators on one partition ended each other's erasures forever, in 5 of 60 seeds: an erasure takes several head puts. A conflict now backs off.
- Each page of records waited for its key's merges and erasure, so a key that fills many pages fell further behind. That work now follows the key's last page.
- Two of 120 seeds missed the simulator's first liveness check, which kept the load running. For a time the check stopped the load after 30 s, which hid the causes in the next section.
- In a third, the first copy never ended. I blamed competing replicators, but the simulated store reports shards and lists in the order of names, so the cursor of the keys went back.

## Two holes, and the seeds that did not catch up

`ReplicationScenarioTest` reproduces both holes, and each has a mutant in the model and in `mutants.txt`.

| Hole | Fix | Rejected |
| --- | --- | --- |
| A replica read `cluster` before the registration, and joined after the registrar had listed the members. For up to 10 s it saved writes in heads, and ignored rules 55 and 57 | `RegistrationCheck`: a log reads `cluster` after its member object is stored, and opens once the process's poll has the same standbys. The read runs beside the listing of the intervals | Using the log's own read in place of the poll: after a detach, nothing would replace it |
| A partition advanced past the erasure of a key that was stored as missing, so the primary completed it while the standby had the content | The progress lists such erasures, and the published erased time stays before the earliest | Deleting the standby's copy, which may be the only intact one. Stopping at any missing key, also one without an erasure |

With the load kept, seeds 1013 and 1183 of 200 did not complete their erasures in 5 minutes. I first blamed the two competing replicators of seed 1013, but one alone applied 45 records a second, which was the load.

| Cause | Change | Effect |
| --- | --- | --- |
| A large record counted as 1 MB, so with a small heap each one ended a page and cost a checkpoint | A page grows until its real size is reached | 1183 passes. In 1013, pages have about 90 records in place of 5 |
| Each page cancelled the key's merges of request ids, and each window waited for all of them. A process continued a window that another had applied | A round outlasts its task while merges run, and an applied window is abandoned | In 1013, the applied time reaches 163 s in place of 50 s |
| A checkpoint wrote one page of ids at a time. With 4 ids in a page, one checkpoint of the primary took over 100 s | It writes up to 16 pages or 4 MiB at once, which is two pages of the production size | 1013 passes |

After a lossy promotion, `RepeatedEdits` took every edit in a pause for one that a restore repeats, and failed the job's run. It guards against a charge that the restored cluster lacks, which rule 57 excludes, so it now applies only after an import.

## A head write after the first copy

A log that is sealed before the registration never acknowledges it, and its takeover's head put can land after the key's first copy. If no replica then took the key, no log had the write, and a promotion reported `lossless` without it.
`ReplicationScenarioTest` reproduces this with the key in a sealed log, and with a key that an open log has released.

The ended round's log lists such a key until an acquire is saved (rules 9 and 49). So after the fence and before the freeze, `HeadWriteSearch` reads the heads of the listed keys, and puts a copy request for each that has a later round and records. The path of imports does the rest.

| Option | Result |
| --- | --- |
| Read the head of every listed key | One get for each held key, while the fleet is down |
| Skip the unreleased keys of logs that were open when the promotion began (chosen) | A running fleet adds one listing, one get for each root, and one for each key in transit. An attempt that begins after the logs are sealed reads all their keys' heads, 256 at a time. Neither is timed |
| Repeat the first copy once the listing ends | Without a holder, the listing never ends |
| Replace the primary's head at the first copy, so that the delayed put fails | Would cover a lossy promotion too, but adds a writer of heads to the fencing protocol. Not tried |

## Open

- The primary's archive must be readable. A damaged file there stops a standby that has not copied it.
- Request ids expire in a standby only when their key changes.
