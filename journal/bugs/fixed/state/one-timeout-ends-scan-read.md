# One timeout ended a read without takeover

**Found by** the simulator: seed 21008551, "promise 5: read without takeover".

**Symptom.** One page GET timed out after 1.6 s on a healthy store. The read was answered `unavailable` while the retry, which succeeded, was in flight.

**Cause.** `FailingObjects` counts an object as failing once its requests have only failed for a second, which one timeout fulfils. Other work then gives up its slot and retries.
`NoTakeoverReads` ended the read.

**Fix.** The read gives up its slot at that point, and ends only at a later failure of its key. Requiring two failures in `FailingObjects` was rejected: every pool would keep its slots twice as long.

**Cost.** A read of an object that keeps failing is answered one attempt later, and keeps its reservation until then.

**Test.** `FailingObjectScenarioTest.scansKeysWhoseFirstRequestTimesOut` and `endsScanOfKeyWhoseRequestsKeepTimingOut`.
