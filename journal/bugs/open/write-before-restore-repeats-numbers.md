# One saved write before a restore makes it repeat invoice numbers

Found by an independent tester, a model.

**Symptom.** Replicas ran on the new bucket, against the manual, and saved one event before `import`. An organization that the export lacked then got invoice number 1 again.

**Cause.** `RestoreMarker` takes a cluster with any written key for one in use, to which the import only adds organizations. It then gives the loss epoch only to those.

**No attempt.** The store looks the same in both cases, and an epoch for every key would give a gap to all invoice numbers of a cluster in use. A fix needs the operator's intent: `import` would refuse a backup in a cluster with written keys unless a flag says which is meant.

**Test.** `RestoredInvoiceNumberTest.skipsLostNumbersInClusterThatHasSavedEventBeforeImport` is expected to fail.
