# Each new recoverer restarted the wait before a trim

Found by the data tester, a model.

**Symptom.** One key of a sealed log was unavailable, and another one was erased. After a graceful restart of the recoverer 60 s later, the erasure took 133 s.

**Cause.** A [trim](../../../decisions/ownership/deleted-head.md) waited for seven repeats of each offer, about 70 s. Those counts are in the recoverer's memory.

**Fix.** Only a recoverer that has observed the seal as a joined member waits that long. Any other one trims once every remaining offer has been repeated, and no key has been
acquired for 5 s. A trim is safe at any time, and nothing that is stored or sent changes.

**Failed attempt.** A log that was live in the previous view counted as newly sealed. But a starting replica lists every member as live at first.

**Cost.** After a restart of all replicas, a recovery that stalls for 5 s copies its remaining records. So does each new recoverer of a log with an unavailable key.
A recoverer still needs about 5 s and the time of that copy, so a fleet that replaces it faster than that never trims.

**Test.** `DeletedHeadScenarioTest.completesErasureWhileRecovererIsReplacedRepeatedly`. Two tests there that inject a fault before the trim now do so 3 s after the seal, instead of 40 and 65 s after the recoverer's start.
