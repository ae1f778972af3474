# A replica sent gossip to itself

Found by a developer, a model.

**Symptom.** An existing simulator test failed after an unrelated change of timing.

**Cause.** While its log opens, a replica can know that log as another member.

**Fix.** `Gossip` skips its own address.

**Cost.** None.

**Test.** `GossipTest`.
