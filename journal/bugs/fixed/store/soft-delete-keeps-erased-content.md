# Soft delete kept the content of a complete erasure

Found by two independent testers, both models, with a proxy in front of Azurite.

**Cause.** A soft deletion was reported as a failure, and its retry got 404, which counted as deleted. One lost response defeated the start-up probe in the same way.

**Fix.** A deletion's result says whether the store keeps the body, or that the response cannot show it. A soft deletion keeps erasures pending, as a created version does. Both probes repeat their put and deletion until a response shows it.

That alone was not enough: a holder may delete nothing itself, and an overwritten head is retained without any sign. So each erasure ends with a probe in its key's shard. The probe also covers a standby, whose responses nothing had watched: its erasures completed under versioning.

**Cost.** One put and one deletion for each erasure.

**Left.** A setting that is turned on and off again between two probes, or only in another shard after its last put.

**Tests.** `SoftDeletionTest`, `BlockingShardTest`, `ErasedContentScenarioTest.keepsErasurePendingWhileStandbyCreatesVersions`
