# A withdrawn replica did not find its only peer's new log

Found by the simulator, with seed 8353337 at commit 53b9a4ec.

**Symptom.** A replica had lost the first shard, and forwarded to its only peer. After that peer changed its log, those requests timed out.

**Cause.** Gossip reaches only live members, and member objects are on the first shard. With no live peer in its table, the replica pinged nobody.

**Fix.** A replica that has no open log and misses most peers pings the last 16 addresses whose logs ended. Each ack names its sender's current log.

**Cost.** Up to 32 pings a second in that state.

**Test.** `HealthTest.forwardsToItsOnlyPeerAfterThatPeerChangesItsLog`
