# An application's command named `usage` stopped the change export

Found by an independent tester, a model.

**Symptom.** An embedded replica without the ledger had a command `usage`. Every `export --format changes` exited with `meter must not be empty`.

**Cause.** The export recognized the ledger's events by the command's name alone, and decoded the input. Version 2 of `transaction` had the same fault.

**Fix.** A record has an event only if it also changes a meter in the ledger's namespace, which every event does.

**Test.** `ForeignCommandRecordTest`
