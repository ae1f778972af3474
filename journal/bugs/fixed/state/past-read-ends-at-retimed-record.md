# A past read ended early after a takeover had given records later times

**Found by** seed 124016574, at 6a508090.

**Symptom.** A read of version 10 returned an entry that version 29 had put.

**Cause.** The read had loaded version 30, whose last seven records were only in the head. A takeover then gave those later times (rule 49), and the closed time divided them after version 25.
The rest of the scan started after the time of version 25. That followed the time of version 30 in the loaded state, so the scan took its range for empty and ended without an error.

**Fix.** Only versions end a scan that has passed a record.

**Rejected.** Ignoring the loaded time whenever the head has the last record: a read of the present would then wait for records that never arrive.

**Test.** `KeyRangeTest`.
