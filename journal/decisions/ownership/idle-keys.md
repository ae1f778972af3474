# Idle keys have no holder

## Problem

Every key that was ever written stayed held. With the same 500 active keys, going from 5,000 to 200,000 idle keys on a replica of release 0.2.0 took a drain from 6,779 to 205,348 puts,
the handoff p99 from 158 ms to 2.5 s, and the live heap from 23 to 345 MB. A key could not simply be dropped: only a holder fires timers, expires request ids and completes erasures, and only a log's listing gets a key its next holder.

## Design

A holder saves an entry in the **due index**, releases the round, puts a head that names no log, and drops the key from its log. The index then has custody. It offers the key 10 s before its time, with the same
messages as a recoverer, and removes the entry once some log has saved a later acquire. `model/idle.pml` checks this order, as [rules 40 to 42](../../../docs/protocol.md#idle-keys).

| Question | Option | Verdict |
| --- | --- | --- |
| Where is the index? | An empty object for each entry, found by LIST | Not built. A third put for each idle period, and a LIST for each partition and poll, also in an empty cluster |
| | Timers or outbox entries of ordinary keys | Not built. Each wake would be two or three writes with request ids, and handlers run on other threads |
| | 256 ordinary keys with two operations of their own | Chosen. Entries share the log's commits, and fencing, moves and recovery are those of any key |
| What is an entry's name? | The key | A delayed removal deletes the entry of the next release; a mutant of the model |
| | Time, round and key | Chosen. Both updates are idempotent, so the index stores no request ids |
| How is a key woken? | By a read | A read is confirmed before the acquire is saved, so it does not allow the removal |
| | By an offer | Chosen. Its acknowledgement is the condition of rule 9 |
| Which comes first? | The release, then the entry | Safe too, but a slow index would cause a takeover and a release each second |
| | The entry | Chosen. An aborted release leaves its entry, which costs one takeover when it is due. Removing it would race with the next attempt |
| Erasures, sweeps, merges, pauses | In the index | They last minutes, or wait for an operator |
| | The key stays held | Chosen |

## The idle timeout

An idle period costs two puts and a get, or $10.40 for each million. A held key costs two puts in each restart of its replica, so for cost alone the break-even is the time between deploys: hours.
Memory and the length of a drain argue for less. Calculated for Poisson arrivals, in dollars for each million writes:

| Load | 1 minute | 5 minutes | 15 minutes |
| --- | --- | --- | --- |
| A write to each key every 13 s | 0.10 | 0 | 0 |
| Zipf 0.99, 150,000 writes/s on 2 million keys; the rarest key has one in 187 s | 0.64 | 0.06 | 0.001 |

The target for all costs is $0.10, so the default is 15 minutes. A key that only its due time has woken is released after 10 s, and so are the least recently used keys above three quarters of the key limit.

## The first write

Rule 22 saved waiting writes in the head only if a log lists the key. An idle key's entry serves as well, as long as the write leaves the due time unchanged and starts no erasure. A first write therefore takes one get and one put.

If the new holder then crashes before its acquire, the entry lacks the expiry of that write's request id. The head therefore saves writes only if the entry wakes the key for earlier ids.
An entry for every idle key would also close that gap, but only by waking keys that have nothing to do.

## What failed

- **Delays.** A holder restarts a relative timer after a backward step of the clocks. I first kept such keys held for a day. That passed 200 seeds because every timer of the simulator is relative, so no seed woke a key at all.
  An entry with a delay now has a second name, sorted by the delay's start.
- **An unloaded state.** Under memory pressure the state was unloaded while the entry was saved. The release then left no head, the custody's offer brought the key back, and so on without end. Seed 1101 found it; the state is now pinned.
- **An unrecorded sweep.** The last sweep of an erasure is not recorded if the state is unloaded, which left it to a next holder that an idle key may never get. The store audit found this in seed 70078. Such a key now repeats the sweep, with its state pinned.
- **Id expiry.** The expiry time is spread by up to 30 minutes from the takeover, so a key that was woken for it would have been released again first. The head now has the time. It also records when its ids were first buffered, which saves one of three wakes.
- **The index's own heap.** With 250,000 idle keys for each of four replicas, the live heap was 136 MB against 74 MB with 5,000. A partition of 3,900 entries stays below the size for a checkpoint, and a buffered entry takes about 250 bytes.
  A partition is now checkpointed once its logged writes are a sixteenth of it. A checkpoint at every full buffer would instead cost up to two puts for each scattered entry of a large partition (calculated).

## Measurements

`orgledger bench idle --replicas 4 --replica-heap 1g --shards 3` at 3456e220, which has no change history: two cores, 12,500 active keys and 2,500 writes/s for each replica, through the Java client, on `s3-standard`.
Both columns ran at once on a 32-core machine, one time each. Keys are small and have no day of request ids, so a real first write also reads a filter. No write failed, and all totals and invoices were right.

| Idle keys for each replica | 5,000 | 250,000 | Target |
| --- | --- | --- | --- |
| Drain: puts; seconds to retirement | 13,895; 4.9 | 13,939; 5.4 | 1.25 times |
| Kill: puts; seconds to retirement | 17,758; 8.5 | 17,872; 9.0 | 1.25 times |
| Live heap, MB, before the fix above | 74 | 136 | 1.25 times |
| A moved key's first write in the drain: p99; maximum, ms | 89; 164 | 109; 482 | |
| The same after the kill | 732; 835 | 671; 787 | |
| First write p99, ms: released keys; imported keys | 113; 137 | 113; 139 | 200 |
| Lateness p99 of 800 jobs over 10 s, ms | 3 | 2 | 2,000 |
| Lateness p99 of 5,000 jobs on each replica at once, s | 23.8 | 23.8 | 60 |
| Write p99, ms: steady; in that burst; in a scan of 2,000 keys/s | 77; 81; 99 | 71; 96; 112 | 200 |

Three replicas on four shared cores, with 500 active keys and 200 writes/s each, one run each:

| Build | Idle keys for each replica | Live heap, MB | First write p50; p99, ms: released keys | Imported keys |
| --- | --- | --- | --- | --- |
| Without history | 5,000 | 20 | 53; 114 | 72; 132 |
| With history, and early checkpoints of the index | 50,000 | 22 | 103; 170 | 126; 212 |
| And the creation marker of an imported key read beside its head | 5,000 | | 98; 165 | 105; 178 |

With change history, a first write needs a commit after the head put: only a log's custody brings a change record from a head to the archive, and an entry could be weeks away.

### With change history

The same command at 9b0a0890, one run each, both at once and beside a third benchmark. The fleet with 5,000 idle keys shared five cores with its store and generator, so only its counts compare. No write failed, and all totals and invoices were right.

| Idle keys for each replica | 5,000 | 250,000 | Target |
| --- | --- | --- | --- |
| Drain: puts; seconds to retirement | 14,684; 12.7 | 14,089; 6.0 | 1.25 times |
| Kill: puts; seconds to retirement | 18,113; 9.9 | 18,074; 9.2 | 1.25 times |
| Live heap, MB | 73 | 87 | 1.25 times |
| A moved key's first write, p99 in ms: drain; kill | 120; 1,707 | 127; 970 | |
| First write p99, ms: released keys; imported keys | 171; 212 | 168; 176 | 200 |
| Lateness p99: 800 jobs over 10 s, ms; 5,000 on each replica at once, s | 4; 24.8 | 3; 24.0 | 2,000; 60 |
| Write p99, ms: steady; in that burst; in a scan | 190; 137; 159 | 92; 84; 108 | 200 |

Four replicas replaced a million due markers in 65 s. That took 128 s while each listed all of them. A quick deploy at this density with a day's request ids [failed writes](../../bugs/open/deploy-at-double-density.md).

## Not built

- **Owner reads from an idle head.** Such a read is linearizable without a takeover, so a scan would cost one get for each key, and no put. It needs a rule for when repeated reads should take the key over. Today a scanned key stays held for the idle timeout, and moves in a deploy meanwhile.
- **Entries for the request ids of imported keys.** They would need a due marker for each key of a restore, and would wake all of them two days later.
- **Idle paused keys.** Only a holder or an import's marker reports a pause.
