# `export --resume` could not read its checkpoint

Found by the tools tester, a model.

**Symptom.** A token limit error with 250,000 meter names.

**Cause.** The checkpoint was parsed with the limits of a request.

**Fix.** Its totals are streamed without that limit.

**Cost.** None.

**Test.** `ExportCheckpointTest`
