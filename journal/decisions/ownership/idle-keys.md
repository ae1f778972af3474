# Idle keys have no holder

## Problem

Every key that was ever written stayed held. With the same 500 active keys, going from 5,000 to 200,000 idle keys on a replica of release 0.2.0 took a drain from 6,779 to 205,348 puts,
the handoff p99 from 158 ms to 2.5 s, and the live heap from 23 to 345 MB. A key could not simply be dropped: only a holder fires timers, expires request ids and completes erasures, and only a log's listing gets a key its next holder.

## Design

A holder saves an entry in the **due index**, releases the round, puts a head that names no log, and drops the key from its log. The index then has custody. It offers the key 10 s before its time, with the same
messages as a recoverer, and removes the entry once some log has saved a later acquire. `model/idle.pml` checks this order, as [rules 40 to 42](../../../docs/idle-keys.md#safety-rules).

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

If the new holder then crashes before its acquire, the entry lacks the expiry of that write's request id. The id stays until the key's next holder, which for a key without an entry is its next request. An entry for every idle key would
close that, but only by waking keys that have nothing to do.

## What failed

- **Delays.** A holder restarts a relative timer after a backward step of the clocks. I first kept such keys held for a day. That passed 200 seeds because every timer of the simulator is relative, so no seed woke a key at all.
  An entry with a delay now has a second name, sorted by the delay's start.
- **An unloaded state.** Under memory pressure the state was unloaded while the entry was saved. The release then left no head, the custody's offer brought the key back, and so on without end. Seed 1101 found it; the state is now pinned.
- **Id expiry.** The expiry time is spread by up to 30 minutes from the takeover, so a key that was woken for it would have been released again first. The head now has the time. It also records when its ids were first buffered, which saves one of three wakes.
