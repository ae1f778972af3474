# A key whose head was deleted started again at version 1

- **Found by** the damage tester, a model. The core tester, a model, found that the same write could stop a replica by rule 4.
- **Symptom.** A log still listed the key. A write created it anew, `export` omitted it with exit code 0, and the erasures of other keys stayed `pending`.
- **Causes.** A takeover knew of the listing only while it had an offer. An export listed only heads. The sealed log could never be retired, and every erasure waits for that.

## Fix

- Before a key counts as absent, the takeover consults its own custody and the sealed logs. It remembers a key that was offered without a head.
- `export` compares the logs' keys with the heads, and reports the difference as unreadable organizations.
- When all the remaining keys of a sealed log are overdue, after about 70 s, the recoverer **trims** the log: its root then has only their records, and no runs. An erasure
  deletes the runs of a sealed root that lacks its keys, and counts that log as purged. This also covers a key whose head is corrupt.

Retiring the log, with a head that records the damage, would have been simpler. But it deletes the key's last writes, which a restored head needs.

A trim drops a key under the condition that retires a log, a saved acquire of a higher round. `fencing.pml` has one key, for which a trim is a retirement or nothing.

## Cost

After a crash, a request for an absent key reads the sealed logs' indexes, for at most 2 s. An export lists the heads twice, and reads every log's index.

The first version trimmed in any fleet. The erasure tester, a model, found that a 0ae465f recoverer with the untrimmed root in its cache then reported `changed after its seal`, and never retired the log.
`TrimSupport` now asks every live member first, by two message fields that 0ae465f ignores. In a mixed fleet, erasures therefore wait for the retirement. A 0ae465f replica that joins during the
trim's put can still cache the old root, and needs a restart. That version also never repeated a trim whose read had failed.

## Not covered

A store read of such a key finds it empty, since only a read of every log would tell. So does a replica that has had no offer, while an open log holds the key or more than eight logs
are sealed. A log is not trimmed if the remaining keys have over 8 MB of records.

## Tests

`DeletedHeadScenarioTest`, and `DeletedHeadExportTest`.
