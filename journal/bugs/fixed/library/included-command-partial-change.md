# An included command kept its changes after a rejection

Found by the library tester, a model.

**Symptom.** A command called a ledger command's `execute` and caught its rejection. A failed transfer credited 100, and invoice
numbers had a gap.

**Cause.** Both commands wrote to one overlay, which only the failure of the whole run discarded.

**Fix.** `execute` sets a savepoint. `EntryOverlay` keeps an undo log only if there are earlier changes.

**Cost.** Two small objects for each command, and an undo entry for each change of an included one.

**Test.** `IncludedCommandTest`
