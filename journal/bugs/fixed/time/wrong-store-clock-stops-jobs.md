# A wrong store clock stopped all jobs and invoices

**Found by** an audit of the documents and of changed tests, by a model. 0.2.0 continued, and `ClockStepScenarioTest` had been weakened to accept the stop.

**Symptom.** With the store's clock over 15 minutes off, no job ran and invoice writes were `unavailable`, on every replica. A sole replica stopped in the same way after a step of its own clock.
With a smaller skew, stored times were early. If a replica and the store jumped ahead together, its jobs ran early, although all its peers were right.

**Cause.** `TimeSource` compared only two clocks.

**Fix.** [A vote](../../../decisions/time/clocks.md#the-vote) of the host, the store, the monotonic clock and the peers. That entry has the cost and the cases without a majority. It remains only against early jobs in a joint jump: [the stop is open again](../../open/clock-step-delays-jobs.md).

**Tests.** `ClockVoteScenarioTest`.
