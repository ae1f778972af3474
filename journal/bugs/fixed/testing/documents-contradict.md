# The documents contradicted each other

**Found by** a reviewer of the promises, a model. A second reviewer, a model, found that three of the items still stood.

**Symptom.** Eight statements had a counterpart in another page that said otherwise: on duplicates of a first submission, `limit_exceeded`, store reads, late retries, who creates a cluster, the time of a drain, 4xx answers and the put rate.
docs/import-export.md described a conflict after a restore that does not occur, and the README cited a run on 400 replicas without its commit.

**Cause.** A change updated one of the pages that state a fact.

**Fix.** Each statement now matches the code. The promise on first submissions stays, and links its known issue.

**Cost.** None.

**Test.** No test compares prose. `RejectionExportTest.importsOverRestoredOrgThatHasOnlyRejections` shows the behavior after a restore.
