# One saved write before a restore made it repeat invoice numbers

Found by an independent tester, a model.

**Symptom.** Replicas ran on the new bucket, and saved one event before `import`. An organization that the export lacked then got invoice number 1 again.

**Cause.** `RestoreMarker` takes a cluster with any written key for one in use, and gives the loss epoch only to the imported keys. An empty export marked no cluster that had had a replica.

**Fix.** Before it creates its first key, such an import is refused, unless the cluster's new keys already have a later epoch than the source. That exception covers resumed and partitioned imports, and the procedure for a lost head.

| Rejected | Why |
| --- | --- |
| A flag for the intent | A deliberate merge repeats those numbers too, and `--final-export` already states that none was issued |
| The epoch for every key without an invoice | A merge would change the numbers of all later organizations |
| A refusal when the writer opens | Built first. It hid the report of conflicts and lost heads |

**Cost.** The merge of a lost cluster into one in use goes through an empty location.

**Tests.** `RestoredInvoiceNumberTest.refusesRestoreInClusterThatHasSavedEventBeforeImport` and `skipsLostNumbersAfterEmptyExportInClusterThatHasHadReplica`.
