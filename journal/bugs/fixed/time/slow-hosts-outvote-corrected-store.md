# Hosts that were behind outvoted a corrected store

**Found by** a reviewer, a model, from reading `ClockVote`.

**Symptom.** The store and most hosts are a day behind, and only the store is corrected. At feature level 4, invoices then kept getting times that were a day early. In 0.3.0 those writes got `unavailable`.
The same happened if the holder was corrected with the store: its peers outvoted both right clocks.

**Cause.** The correction has the same readings as a wrong step ahead, which [the vote](../../../decisions/time/clocks.md#the-vote) overruled. The time was then exact, so `--max-clock-skew` did not apply.

**Fix.** No reading separates the two histories, since the shared error can be older than every process. The vote now only widens the interval, which always contains the host's time and the store's.

**Rejected on paper.** A won vote could still let timers run, and refuse only stored times. But a ledger's job stores its time, and an outbox attempt needs the end of the interval for its age.

**Cost.** Beyond the maximum skew, [jobs and invoices stop](../../open/clock-step-delays-jobs.md) beside a store that is ahead, as in 0.3.0, and on a holder that jumps with the store, where 0.3.0 ran jobs early.

**Tests.** The two cases `ClockVoteScenarioTest.storesNoEarlyTime...`, and the three mutants `clocks/*-outvote-*`.
