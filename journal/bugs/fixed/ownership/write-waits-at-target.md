# In a quick deploy, a write could wait over a second at its key's target

Eight simulated replicas with 1,500 keys and 100 writes/s each, a quarter of the reference CPU costs, and 16 restarts 3 s apart: the slowest write took 370, 1,363 and 735 ms for seeds 1 to 3. No stream was late.

In the trace of the slowest, the first attempt missed the holder, and reached the key's target after two hops. The target kept it for 1.3 s, and then forwarded it to the holder, which saved it within 60 ms.
Twelve more writes, to keys of three holders, waited likewise and ended within 70 ms of it. So the target's lookups of the holder wait for something that they share. With the full reference costs, such waits are takeovers that are queued for their head read while about 190 of the 192 permits are in use.

The single write of 1.25 s in a real deploy of 0.2.0 may have had this cause. It was not traced.

## Cause and fix

A [trace of real processes](../../../decisions/ownership/deploy-tail.md) showed the shared wait: after a refusal, the target read the log of the old holder and then that of the new one. The calls of a released key now follow its offer,
a refusal leads to a read of a log only if the head still names it, and grants no longer hold the permits of lookups.

The same three seeds now have slowest writes of 164, 165 and 172 ms. With the full reference costs the remaining cores are [saturated](../../open/key-moves-saturate-cores.md), and seed 2 still takes 13 s.

**Tests.** `HandoffScenarioTest.forwardsCallOfReleasedKeyToItsSuccessorAfterTargetHasChanged` and `forwardsRefusedCallToNextHolderWithoutReadingItsLog`, `TransferSchedulerTest.startsOnlyRequestsWhileGrantsReserveAllPermits`
