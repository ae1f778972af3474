# One failing head put stopped all erasures (A28)

**Found by** the review of the known issues, by a model.

**Cause.** A takeover gives new times to the records that a head of 0.3.0 carries. Its log could not close those times while the put might still land.

**Fix.** After 15 s the log closes them. If the put then lands, the log puts that head once more with new times, before it lists the round.
`closure.pml` has that step, and a mutant without it. The poll of such a head now compares the ETag itself, so a proxy that drops `If-None-Match` cannot trip the invariant of rule 49; that lead was not reproduced.

**Tests.** `BlockedErasureScenarioTest.completesWhileHeadPutsOfAnotherKeyFail` and `archivesWriteOfHeadWhosePutSucceedsAfterItsTimeIsClosed`.
