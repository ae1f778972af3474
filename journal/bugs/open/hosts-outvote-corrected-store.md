# The hosts outvote a store whose clock has returned from a joint jump (open)

Found by a reviewer, a model, in the simulator. It was not run on real processes.

**Symptom.** The clocks of the store and of all three replicas jump ahead by 10 minutes. Two minutes later, only the store's is corrected. A timer then fires early, although the store's clock is right. At 39132580, before the [clock vote](../../decisions/time/clocks.md), the timer waits.

**Cause.** The store has confirmed the hosts' time during the jump, so `ClockVote` treats that time as steady, and the correction as a wrong step of the store. The readings equal those of a correction of all clocks that a wrong step of the store follows.

**Design, not tried.** Keep the steady time from before a joint jump. If the store returns to it, use the interval between both clocks.

**Test.** `ClockVoteScenarioTest.firesNoTimerEarlyOnceStoreClockReturnsFromJointJump`, an expected failure.
