# A key whose head was deleted started again at version 1

- **Found by** the damage tester, a model. The core tester, a model, found that the same write could stop a replica by rule 4.
- **Symptom.** A log still listed the key. A write created it anew, `export` omitted it with exit code 0, and the erasures of other keys stayed `pending`.
- **Causes.** A takeover knew of the listing only while it had an offer. An export listed only heads. The sealed log could never be retired, and every erasure waits for that.

## Fix

- Before a key counts as absent, the takeover consults its own custody and the sealed logs. It remembers a key that was offered without a head, or that it has granted.
- A store read that finds no head searches the logs of all members. If one lists the key, it reads the head again, since the key may be new.
- `export` compares the logs' keys with the heads, and reports the difference as unreadable organizations.
- When all the remaining keys of a sealed log are overdue, after about 70 s, the recoverer **trims** the log: it copies their records to new runs of about 4 MB, and swaps the root to those. An erasure
  deletes the earlier runs of a trimmed log that lacks its keys, and counts that log as purged. This also covers a key whose head is corrupt.

Retiring the log, with a head that records the damage, would have been simpler. But it deletes the key's last writes, which a restored head needs.

A trim drops a key under the condition that retires a log, a saved acquire of a higher round. `fencing.pml` has one key, for which a trim is a retirement or nothing; `trim.pml` has three.

The first trim kept the records in the root, and so gave up above 8 MB, as the erasure tester, a model, showed. With runs, an erasure must not delete those of a
second trim whose root put is pending. Run ids therefore have a generation, and only the generations up to the stored root's are collected.

## Cost

After a crash, a request for an absent key reads the sealed logs' indexes, for at most 2 s. An export lists the heads twice, and reads every log's index.
A store read of an absent key costs one LIST, and each member's root and uncached indexes.

The first version trimmed in any fleet. The erasure tester, a model, found that a 0ae465f recoverer with the untrimmed root in its cache then reported `changed after its seal`, and never retired the log.
Release 0.2.0 asked every live member first, by two message fields that 0ae465f ignores. In a mixed fleet, erasures therefore wait for the retirement. A 0ae465f replica that joins during the
trim's put can still cache the old root. With real processes and that put held, it reported the same error, and its erasure was pending after 45 s. No write was lost,
and the erasure completed once this release replaced it. No check before the put can exclude such a replica, since the put may land at any later time. The first version also never repeated a trim whose read had failed.

## Review of the trim to runs

A second developer, a model, found five faults by reading. Each has a test in `DeletedHeadScenarioTest` that failed before its fix.

| Fault | Fix |
| --- | --- |
| An erasure read a trimmed root, then the retired one, took its generation for 0, and completed while the trim's runs had the content | It accepts only a sealed root |
| A recoverer whose last keys another one had dropped trimmed to no run, and stopped on rule 2 | A reload forgets the keys that the log no longer has |
| Each failed copy left its runs, every 5 to 10 s without an end | A copy that is abandoned deletes them |
| So did a root put that kept failing | That put is never abandoned. The offers wait for it |
| The copy waited for memory in the account that its own recovery holds, so it could wait for ever | It uses the account of large items |

That version had also changed `StoreAudit` from "a trimmed root has no runs" to "it has no batches", which accepted a root that kept the holder's runs.
The audit now requires no batches, and runs of exactly the next generation. No model had the runs of a trim; `trim.pml` does. With three trimmers its search did not end in 200 s, so it has two.

## A 0ae465f recoverer with the untrimmed root

It loses no write. It deletes a log's objects only after it has found or put the tombstone, and that put is conditional on the root whose keys are all acquired (`trim.pml`).
A read that misses a deleted run reads the root again, and 0ae465f parses the runs of a trim. A paused holder deletes only run ids below its own counter.

No change of this release can make that process retire the log. Its only attempt fails unless the root has the ETag that it cached, or is a tombstone. A trim must change the root,
whose batches have erased content, and its put can land after the last replica of this release has stopped. A second recoverer of this release would help only while one runs, and was not built.
A test with real processes showed both results. Such a replica is [now refused](../operations/feature-level.md), so the question and that test are deleted; only the answer to 0.2.0 remains.

## Not covered

An import searches no log. A replica that has neither granted the key nor had an offer searches no open log, and no sealed one while more than eight are sealed: every new key would
otherwise cost a read of each member's log. Every search skips an unreadable log, which would otherwise fail all new keys (`refusesKeyOfUnreadableLog`).
A search of only the open log from which a join or drain moves the key did not pass `refusesKeyOfOpenLogBeforeItsFirstOffer`, and was removed.

## Tests

`DeletedHeadScenarioTest`, and `DeletedHeadExportTest`.
