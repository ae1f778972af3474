# A graceful restart counted as a failed trial

**Found by** the core tester, a model.

**Symptom.** A correct operation was in its [trial](../../open/kills-quarantine-correct-operation.md) when its holder got SIGTERM. After the restart it was refused for 20 minutes.

**Cause.** The entry exempts one process, and only 20 minutes in that process ended it. A handoff or a fence had the same effect as the restart.

**Fix.** A process that drains, or loses the key, has survived, and stores that its trial has passed. The trial still counts toward the next delay, so deploys cannot make a heap-filling
operation cost holders without bound.

**Cost.** A drain waits up to 2 s for pending changes of the quarantine. The next holder refuses the operation until its next poll, up to 5 s later. If the store is unreachable then, the trial counts as failed.

**Test.** `QuarantineTest.drainDuringTrialEndsTheQuarantine` and `handoffDuringTrialEndsTheQuarantine`.
