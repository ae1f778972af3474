# An export forgot that a loss may have dropped a delivery attempt

Found by an independent tester, a model, by reading. It was not tried on real processes.

**Cause.** After a loss, an outbox entry without an attempt counts its maximum age from its enqueue time. Only `cluster` says so, and an export left that out. After a move, such a collection could be sent when the provider had forgotten its id.

**Fix.** The export gives such an entry its enqueue time as `first_attempt_ms`. The format is unchanged.

**Test.** `SnapshotSpoolTest.exportsEnqueueTimeAsFirstAttemptOnlyUpToLoss`
