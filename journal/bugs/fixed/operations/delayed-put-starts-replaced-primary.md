# One delayed put of a dead replica let a replaced primary start

Found by an independent tester, a model, with puts under `changes/` that the store applied 20 s late.

**Symptom.** After `promote --primary-lost`, new replicas of the old primary could not reach the standby. A delayed interval object landed during their wait, so they started, and saved writes that were lost.

**Cause.** [The start check](stopped-primary-starts-unchecked.md) took any advance of the history's latest time for a running fleet.

**Fix.** `RunningLogWatch` requires an object from a log's holder whose predecessor also follows the first listing. A holder puts one object at a time, so it received the predecessor's response after this start began.

**Rejected.** A comparison with the store's date at the first listing accepts a delayed put whose causal time is ahead, and refuses a fleet whose clocks are behind. Two advances of the latest time can come from delayed puts of two logs.

**Cost.** While a standby is unreachable, a replica that joins a running fleet waits for 5 to 10 s, in place of up to 5 s.

**Test.** `RunningLogWatchTest`, `ReplacedPrimaryTest.joinsRunningFleetWhileStandbyIsUnreachable`
