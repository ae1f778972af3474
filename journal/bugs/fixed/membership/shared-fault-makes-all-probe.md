# A fault of a shard made every replica probe it several times a second

**Found by** the lead, a model, [at 400 replicas](../../../measurements/separate-machines-0.4.md). `probes/` took 87,000 puts in 295 s, of which 9,800 were in the deploy, before any injected fault.

**Cause.** A trial that no peer won was repeated after 0.4 s for as long as the symptom lasted, each time with a control probe. If the shard was only slow, peers with the same symptom also probed it for each trial.

**Fix.** After eight such trials, a replica runs one every 1.6 s, and no longer competes for that shard. Only a trial that follows a loss has a control probe.

| Puts for each replica and second; 12 simulated replicas, two seeds each | Before | Longer interval, fewer controls | And no competition |
| --- | --- | --- | --- |
| A shard is 600 ms late | 7.5; 5.2 | 2.3; 2.2 | 1.0; 1.0 |
| Its requests time out | 4.0; 4.0 | 0.65; 0.65 | 0.65; 0.65 |

**Cost.** If such a fault ends for all but one replica, that one starts its next trial up to 1.2 s later, and its peers compete up to 1.6 s later.

**Not done.** The rate is still linear in the fleet's size. Electing a few probers would leave a replica unaware that it alone has the fault.

**Test.** `HealthTest.probesRarelyWhileShardIsSlowOrSilentForAll`.
