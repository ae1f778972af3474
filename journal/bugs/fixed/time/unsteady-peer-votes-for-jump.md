# A peer without a steady time voted for a jump

**Found by** a tester, a model, on real processes.

**Symptom.** The store and one of three replicas jumped 1 hour ahead, while another was 4 s behind. 30 of 30 jobs ran early.

**Cause.** A peer without a steady time sent nothing about its clock, and `ClockVote` counted it for the store's time.

**Fix.** Each ack says whether its sender disputes the store, and such a peer objects.

**Test.** `ClockVoteScenarioTest.firesNoTimerEarlyInJointJumpWhilePeerHasSmallSkew`.
