# An import sealed a healthy replica

Found by the tools tester, a model.

**Symptom.** Reads kept a vacant key held on a fleet without writes. 51 of 100 other keys changed round.

**Cause.** An idle log makes no commit, like a dead one.

**Fix.** The import puts a liveness challenge before it waits.

**Cost.** One commit of each replica.

**Test.** `VacantKeyImportTest.sealsNoIdleHolderOfAKeyThatIsBeingRead`
