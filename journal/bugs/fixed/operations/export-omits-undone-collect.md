# After a restore and an import, a resent `collect` started a second collection

**Found by** a developer, a model.

**Cause.** An export omitted all undone ids, although a restore keeps those of irreversible commands. No stored id names its command.

**Fix.** From feature level 4, an export has the undone versions, and their ids, [including those of events](../ledger/export-omits-undone-events.md). The imported key then answers like its source.

**Tests.** `RestoredRequestTest.exportsIdOfCollectionThatRestoreHasKept` and `appliesUndoneWriteThatIsResentAfterImport`.
