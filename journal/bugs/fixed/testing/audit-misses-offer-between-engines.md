# The audit missed an offer between two engines

**Found by** simulator seed 730008152, as a violation of rule 2.

**Cause.** Under a false view, one engine acquired a key of the due index that belongs to another engine of its replica, and then handed it over with an [early end](../../../decisions/ownership/early-end.md).
That was correct: the acquire and both writes were saved. But the audit learns of early offers from the network, which this one did not use.

**Fix.** Between logs of one replica, the next head stands for the offer, as on the trail of a real store. The audit still checks the level, the saved writes and the later release. It no longer checks there that an offer preceded the head.

**Test.** `SimulationTest.acceptsEarlyEndBetweenEnginesOfOneReplica` replays the seed, which a later change of timing can lead elsewhere.
