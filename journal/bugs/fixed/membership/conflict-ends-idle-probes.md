# One 409 ended the probes of an idle shard

**Found by** seed 113017746, at fbc577c2.

**Symptom.** One shard delayed a replica's requests by 3 s. The replica kept its keys, and a write timed out 15 s later.

**Cause.** A shard was probed when its idle count was exactly 30 ticks, and a response or a failure reset that count. A conflict is neither, so after one 409 the shard was never probed again.
Only a secondary engine used that shard, and the health check sees the requests of the primary.

**Fix.** The probe repeats at every multiple of 30 ticks.

**Test.** `HealthTest.probesIdleShardAgainAfterConflict`.
