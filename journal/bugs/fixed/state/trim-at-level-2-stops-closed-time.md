# A log that was trimmed before the history began stopped all erasures (U4)

**Found by** the operator tester, a model.

**How it showed.** One head was damaged during the upgrade from 0.2.0. After the rise no erasure completed, the feed stayed empty, and no problem was reported.

**Cause.** The closed time needs an end marker of each sealed member. None is stored below level 3, a recovery tried once, and a trimmed root counted as archived.

**Fix.** A recovery repeats the archival after the rise. `ClosedTimeMonitor` reads the root of a log whose closed time has stood still for 15 s, and stores the marker of an ended root without records.
It reports any log that stands still for a minute as the problem `history`, with the cause. So does a maintainer whose pass takes over 2 minutes.

A field "archived" in the root was rejected: the roots that 0.2.0 and 0.3.0 have trimmed lack it, and it would not replace a marker that is deleted from outside.

**Tests.** `ArchiveFaultScenarioTest.completesErasureAfterRiseWithHeadThatWasDamagedAtLevel2`, `reportsProblemWhileClosedTimeDoesNotAdvance` and `reportsProblemWhileManifestPutsFail`.
