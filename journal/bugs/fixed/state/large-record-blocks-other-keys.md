# One key's failing large record stopped all writes of its holder (X4)

**Found by** the pressure tester, a model.

**How it showed.** The store failed the puts under one organization's `large/` prefix. The other organizations' writes of 70 KB timed out at once, and their events after 20 s.

**Cause.** A run encodes each key from memory, at its current version. So it could contain any write, and had to wait for all large records so far.

**Fix.** Just before a write with a large record is applied, the state copies its logged writes, sharing the values of 512 bytes or more. Until the record is stored, runs use that copy for the key,
and the records of the key's later writes wait in a queue of their own. No run waits for a record, and no chunk of other keys' records waits for the key.

| Rejected option | Why |
| --- | --- |
| Apply the write only after its record is stored | A key would get about 10 large writes a second, and its small ones would wait between them |
| Leave the key's runs unmerged | Other keys' erasures need those runs rewritten |
| Store the record under a second name after a failure | The runs would still wait, for two names |
| Probe the prefix, and seal the log if a put fails anyway | One key's fault would move all keys |

**Cost.** The spill's placeholder put no longer overlaps the record's upload, so a large write takes one more round trip. Each copies the key's small logged items and ids.

**The closed time.** The log cannot close the time of the waiting write, and all erasures wait for that. So after 10 s of failed puts, a record of up to 1 MB is logged whole in place of its reference, and its write is saved.
A larger one [ends the log](failing-large-record-stops-closed-time.md).

**Tests.** `LargeRecordIsolationScenarioTest`, `BlockedErasureScenarioTest.completesWhileLargeRecordPutsOfAnotherKeyFail`, and the mutants of rule 45.
