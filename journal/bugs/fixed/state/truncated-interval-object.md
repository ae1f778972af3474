# A truncated interval object passed as a placeholder

**Found by** a tester, a model.

**How it showed.** The feed stood still with status 200, `fsck` found nothing, and `promote` fenced the primary and then failed.

**Cause.** Every short response to the read of a section counted as a placeholder.

**Fix.** After a short response, the reader reads the object's first bytes. Anything but a placeholder is damage, and so is a placeholder that has a successor in its log.
The standby's `SectionCache` had replaced short responses by empty ones, which the first version of this fix took for damage; it now passes such a request on.

**Cost.** One more GET for each section of an upload that is running.

**Test.** `ArchiveFaultScenarioTest.failsFeedAndFsckForIntervalObjectWithoutItsContent`.
