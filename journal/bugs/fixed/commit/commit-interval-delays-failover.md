# A long commit interval delayed failover

Found by the ownership tester, a model.

**Symptom.** With `--commit-interval-ms 5000`, a paused replica was sealed after 25 s.

**Cause.** The seal wait counts 0.3 s for each of the monitor's commits, and those waited for the interval.

**Fix.** A commit that is requested without a write starts at most 100 ms after the previous one, which is the longest default
interval.

**Cost.** With a long interval, more root puts during a suspicion.

**Test.** `EngineFaultTest.sealsSilentReplicaDespiteLongCommitInterval`
