# After a stop of the fleet, new change records expired late (Y18)

**Found by** the tester of the change history, a model.

**How it showed.** After a stop of 90 s, a later record outlived its retention by that long.

**Cause.** Expiry compared a record's time with the retention clock, which follows a stop only after 35 to 70 days.

**Fix.** From feature level 4 on, a run stores that clock at its ingest. It has also expired once that clock has advanced by the retention, and the wall clock agrees.

**No fix is safe for records from before the stop.** The first replica sees the same objects and clocks after a stop of a month as after a jump of both clocks by a month. Counting it would let such a jump delete the history for good.

**Test.** `ArchiveFaultScenarioTest.expiresRecordsAfterLongStopOfFleet`.
