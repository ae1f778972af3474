# The record of a write in a head could precede its event by hours

**Found by** an independent tester, a model, on real processes.

**Symptom.** With the store's clock four hours behind, events that waited for a failover were dated four hours before their timestamps, and a listing from a minute before them was empty.

**Cause.** Head writes took their time in a second place, which [the earlier fix](record-precedes-its-event.md) had missed.

**Fix.** Commits and heads both use `ChangeLog.takeWriteTime`, and both encode the record with `PackedChanges.writeRecord`.

**Test.** `PastReadScenarioTest.recordInHeadFollowsTimestampOfItsRequestWhileStoreClockIsBehind`, which fails under the mutant `head-write-ignores-its-cause`.
