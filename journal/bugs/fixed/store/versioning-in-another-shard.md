# An erasure completed although another shard kept versions

**Found by** a review of the code, by a model.

**How it showed.** Versioning began after the logs' purges, in a shard other than the key's. The later deletions of runs and history files there left versions, and the erasure was `complete`.

**Cause.** The last probe went only to the key's shard.

**Fix.** It goes to every shard.

**Cost.** One put and one deletion in each further shard, for each erasure.

**Test.** `ErasedContentScenarioTest.keepsErasurePendingWhileAnotherShardCreatesVersions`
