# A short stall of its peer made a withdrawn replica fail requests

Found by the simulator, with seed 21012888 at commit dc2bfd83.

**Symptom.** A replica had lost a shard, and forwarded to its only peer. It ended a write as `unknown`, although membership had been stable for 10 s.

**Cause.** Without the store, a replica counted as cut off once most peers had left a ping unanswered for 300 ms.

**Fix.** That takes 1.1 s, like a partition.

**Cost.** A replica that loses its peers after the store refuses requests 0.8 s later.

**Test.** `HealthTest.forwardsWithoutStoreThroughShortPauseOfItsOnlyPeer`
