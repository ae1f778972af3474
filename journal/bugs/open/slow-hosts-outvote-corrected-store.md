# Hosts that are behind outvote a corrected store (open)

**Found by** a reviewer, a model, from reading `ClockVote`. It was reproduced only in the simulator.

**Symptom.** The store and most hosts are a day behind, and only the store is corrected. At feature level 4, invoices then keep getting times that are a day early. At 39132580 those writes got `unavailable`.

**Cause.** The correction has the same readings as a wrong step ahead, which [the vote](../../decisions/time/clocks.md#the-vote) overrules. The time is then exact, so `--max-clock-skew` does not apply.

**Option, not tried.** A won vote could let jobs run and still refuse stored times beyond the maximum skew. Invoices would then [stop beside a store that is ahead](../fixed/time/wrong-store-clock-stops-jobs.md) again.

**Test.** `ClockVoteScenarioTest.storesNoEarlyTimeOnceStoreClockReturnsFromJointStepBack` is expected to fail.
