# A joiner ran a command that was quarantined during its start

**Found by** the simulator: seed 31015114, "a command blocked 3 holders".

**Symptom.** A replica read the quarantine, and needed 2 s to open its log. Meanwhile a command blocked two holders and was quarantined. The replica then took the key and ran the command.

**Cause.** The fast polls follow a change between two views. The seal of the first holder was already in the replica's first view, so its next poll came after 5 s.

**Fix.** The fast polls also start when a replica has opened a log. Looking for sealed logs in its first view was rejected: that view can lack one that is already retired.

**Cost.** Up to 8 more conditional GETs for each log.

**Test.** `QuarantineScenarioTest.replicaReadsEntryThatWasStoredWhileItOpenedItsLog`.
