# A restore shortened the 24 hours of a late event

Found by the tools tester, a model.

**Symptom.** An event was saved seconds before its timestamp left the window. After a restore, its retry got `outside_window` in place of `duplicate`.

**Cause.** A flag marks the ids that outlive their timestamp's window, and an import never set it.

**Fix.** An import sets it as a write does, since a recent id's 24 hours start again.

**Cost.** None.

**Test.** `ReusedIdImportTest.recognizesRestoredIdAfterItsTimestampLeavesTheWindow`.
