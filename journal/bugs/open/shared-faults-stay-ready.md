# Replicas with no better peer in reach stay ready (open)

A lead from an earlier list, reproduced in the simulator by a developer, a model.

**Different shards.** Each of two replicas loses another shard. Neither yields, since the other could not serve all its keys
either. With a third, healthy replica both yield. A fix needs placement by shard, and each log on a shard that its holder reaches;
that was not built. A smaller attempt let a replica with a silent shard answer probes (`HealthCheck.onProbeRequest`), so that one takes all keys.
In the simulator, one of the two became unready, and still none of 100 writes to new keys was acknowledged. It was discarded.

**Cut off together.** Three of five replicas lose the store and the other two, which take all keys. The three stay ready. All that
they observe is also true in a store outage with two dead replicas, where they must stay ready, so no local rule is right in both
cases. `EngineFaultTest.staysReadyThroughStoreOutageWithTwoFailedMachines` is that second run.
An attempt made a replica without the store unready once half of its peers are silent, not only most. In the simulator, that fixed the first run
and failed the second. It was discarded, since a store outage could then leave no replica ready.

**Moving single keys whose requests fail here and succeed at a peer** was rejected on paper. The peer would need a placement exception for each such key that every replica learns, or it would hand the key back. That is placement by shard again.
The group that is cut off reaches no peer that succeeds. [The yield rule](../../decisions/ownership/yielding.md) blocks neither case, since a replica whose requests fail seals without asking it.

**Test.** `HealthTest.servesEveryKeyWhenEachReplicaLosesAnotherShard` and
`EngineFaultTest.isNotReadyWhileCutOffTogetherWithMostPeers`, expected failures
