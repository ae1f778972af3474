# `get` and `export` read a replaced primary without an error

Found by an independent tester, a model.

**Symptom.** A total was 1 in place of 11. A backup job with the old URL succeeded for good.

**Cause.** Only writers looked for a successor.

**Fix.** Store and history readers refuse such a cluster when they open it. `--allow-replaced` recovers the writes that a promotion has lost.

**Cost.** None.

**Test.** `StandbyCommandsTest.movesAFleetWithoutLoss`
