# The first request id of an idle key did not expire after a crash

**Symptom.** With `--history-retention 0`, the head that follows an idle one saves the first write. If the holder crashed before its acquire, nothing woke the key for that id.

**Fix.** That head saves writes only if the key's entry already wakes it for earlier ids (rule 42). The new id then waits for that wake, at most 35 days. A key without ids pays one commit for its first write.

**Test.** `IdleKeyScenarioTest.dropsIdOfFirstWriteAfterCrash`, and the store audit.
