# A key with 8,000 rejections could not be imported

Found by the state tester, a model.

**Symptom.** Every import failed with "keeps receiving requests", although the key was idle.

**Cause.** The holder releases an idle key that has only rejections. Once a checkpoint had moved them to a page, its test missed that page, and treated the miss as an applied write.

**Fix.** The head now records that all versions are rejections (`journal/bugs/fixed/operations/import-replaces-emptied-key.md`). For a head without that record, the holder loads the pages.

**Cost.** Page reads after the takeover of a key without entries: one if its newest ids include an applied write.

**Test.** `VacantKeyScenarioTest.releasesKeyWhoseRejectionsAreInPages`.
