# The audit of early ends failed a correct run

**Found by** a developer, a model, in one simulator seed. No release had it.

**Symptom.** `rule 65: … has no release`, although the release landed, after 38 batches.

**Cause.** `EarlyEndAudit` allowed 32 batches between an early end and its release. An attached log builds a batch at every tick, also while none is saved, so any number of earlier ones can land first.

**Fix.** A holder has one root in flight, and each root has all queued records. So the audit requires the release in the second root after the end, unless the log is sealed. For a log without a stream that is stricter: 2 batches in place of 32.

**Test.** `AuditCheckTest.acceptsEarlyEndWhoseReleaseFollows` and `detectsEarlyEndWithoutRelease`.
