# An idle replica did not notice that it had lost a shard

Found by the simulator, with seed 77100444.

**Symptom.** Ten seconds after a shard began to throttle one replica, a write timed out, which breaks promise 5.

**Cause.** An idle replica polls only the first shard. Its trials began with that write, and took 4.8 s.

**Fix.** A shard that has returned no result for 3 s gets one GET, whose failure or delay starts the trials.

**Cost.** One GET every 3 s for each replica and unused shard. With one shard, a serving replica sends none.

**Test.** `HealthTest.withdrawsIdleReplicaThatLosesAShard`
