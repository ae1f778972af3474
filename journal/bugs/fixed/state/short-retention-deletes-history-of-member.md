# A replica with a short retention deleted the history of a live member with a long one

**Found by** an independent tester, a model, on real processes.

**Symptom.** One of two replicas had `--history-retention 0`. While the other's puts under `changes/` failed for 25 s, the records of about half of the organizations were deleted for good.

**Cause.** A member states its retention only in its interval objects, which are deleted once they are ingested. The maintainer took a member without one for a member without a claim. A standby's retention came from the same function.

**Fix.** `IntervalListing.findRetentionMillis` has no result while a member has no object, and nothing expires in that pass. This needs no format change.
Keeping each member's last object would not have protected a member before its first put, or against a maintainer of 0.3.0.

A second tester found the same mistake in `RetentionCache`, which refused past reads with a false 410. It now uses that function too.

**Cost.** Expiry waits while a member cannot put interval objects. The closed time stands still then, too.

**Test.** `ArchiveScenarioTest.expiresNothingWhileAMemberHasNoIntervalObject` failed without the fix.
