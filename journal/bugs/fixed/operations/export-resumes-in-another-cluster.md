# `export --resume` mixed two clusters

A tester's lead, reproduced by a developer; each, a model.

**Symptom.** After the store was replaced under the same URL, a resumed export exited with 0. It had 2,000 organizations of the first cluster and 619 of the second's 2,600.

**Cause.** The checkpoint named its source only by URL and endpoint.

**Fix.** It has the cluster id too, as a new member, so either release resumes the other's export.

**Cost.** One more read of the cluster's layout. An export that 0ae465f began has no id to compare, and a copy of a bucket has the original's id.

**Test.** `ExportCommandTest.refusesToResumeFromAnotherClusterAtTheSameLocation`
