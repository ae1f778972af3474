# The erasure of a restored organization answered `"paused": false`

Found by the tester of clients, a model.

**Symptom.** A read at the same version showed the pause, and new jobs did not run.

**Cause.** The endpoint derived the member from the command, although an erasure keeps the pause of a restore.

**Fix.** The command returns the flag. An empty result, which 0ae465f gives, is false, and true of its erasure.

**Cost.** One stored byte for such an erasure.

**Test.** `RestoredCollectionTest.reportsPauseThatErasureKeeps`.
