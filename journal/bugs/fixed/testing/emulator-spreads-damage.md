# One damaged byte made the emulator lose later puts

Found by the tools tester, a model.

**Symptom.** After one changed byte, a compaction and a restart, 100 of 100 later acknowledged puts were truncated.

**Cause.** Compaction copied a body without verifying it. Recovery took any invalid record of the newest segment for a torn tail.

**Fix.** Compaction marks the copy of a damaged body. A first attempt left its segment alone, which kept 64 MiB on disk for each
such object. Recovery truncates only if no record header follows; otherwise
it keeps a damaged body, which gets 500, and refuses to start on a damaged header. A last record counts as torn only if it is short, has an invalid header or ends with a zero; the memory tester showed that it was dropped for any damage.

**Cost.** One more record flag. A power loss that persists a batch out of order now gives an error
in place of a truncation.

**Test.** `RecoveryTest`: `keepsPutsThatFollowDamagedBodyInNewestSegment`, `refusesToTruncatePutsThatFollowDamagedHeader` and
`restartsWhenLastRecordIsCopyOfDamagedBody`
