# A restore split the ids of one timestamp

Found by a developer, a model.

**Symptom.** An existing test of restored ids failed after an unrelated change of timing.

**Cause.** `SnapshotBuilder` could end a run between two ids of one timestamp, so a lookup read both runs.

**Fix.** A run ends between two timestamps unless it is full.

**Cost.** Runs can be a quarter smaller.

**Test.** `LateEventTest.restoresIdsOfOneTimestampIntoOneRun`.
