# A shard that was slow for all sealed healthy replicas

- **Found by** a developer, a model, in [a run of 400 replicas](../../../measurements/separate-machines-0.3.md#runs-f-to-h).
- **Symptom.** One of 32 shards lost over half of its CPU time, and 25 replicas gave up their keys.
- **Cause.** Inferred, since the logs are lost: such a shard is unevenly slow, and the fastest of eight peers wins for the 1.3 to 3 s that a fault took. A simulated shard that is 1.5 s late for a random half of 24 replicas caused 84 to 97 seals in 30 s.
- **Fix.** If a control probe of another shard succeeds, failures must last 0.6 s for each peer that competed, and slowness 2.5 s. The same holds if a peer asks about the shard while it still answers. The simulated case has no seal in 20 seeds.
- **Cost.** In a fleet of nine or more, a replica that loses one of several shards keeps its keys for about 5.5 s instead of 1.3.
- **Failed attempts.** Waiting only after a peer's trial of the same shard left one seal in four seeds, at the onset. A fixed 5 s failed `HealthTest.leavesAllKeysToOnlyReplicaThatReachesEveryShard`.
- **Still open.** With a single shard, silence cannot be told from the loss of the store, which must be resolved within 2 s.
- **Test.** `SharedShardFaultTest`.
