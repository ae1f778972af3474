# The feed omitted a log's changes after its end marker or member object was deleted (U8)

**Found by** the operator tester, and for the member object by a later tester, both models.

**How it showed.** The feed answered 200 with 1 of 11 changes, or with 0 of 700. `fsck` found nothing.

**Cause.** A log without a member object and an end marker counted as retired and ingested. Its objects were ignored, and the manifests passed them.

**Fix.** Every object with content counts, since only saved writes are archived. Every log with an object bounds the closed time until its end marker, and its last object stays until then.
For a log that is no member, `ClosedTimeMonitor` stores the marker if the root is retired, and otherwise has the log sealed.

**Cost.** One more object for each log. A holder that resumes after its marker is deleted can put one object, which stops the closed time for up to 10 s.

**Tests.** `ArchiveFaultScenarioTest.returnsEachChangeOrFailsAfterEndMarkerIsDeleted`, `returnsEachChangeOfCrashedReplicaWhoseMemberObjectIsDeleted` and `closesTimeAfterDelayedPutOfRetiredLog`.
