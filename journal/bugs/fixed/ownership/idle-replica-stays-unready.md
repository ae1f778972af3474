# A replica stayed unready for minutes in an idle fleet

**Found by** simulator seed 1552.

**Symptom.** A slowdown and blocking commands starved one of two replicas in its first 30 s, so it shed its weight. It was still unready 25 s after the last fault, although neither replica had requests.

**Cause.** [The weight returns](../../../decisions/ownership/weights.md) in 11 steps, over at least 130 s, and readiness comes last. A withdrawal lasts 20 s or more.
Those waits keep a slow replica from load that it cannot carry, but they ignored whether the fleet had any.

**Fix.** `IdleDetector` counts the seconds in which the replica has no delay, it and each peer have under 50 requests a second, and the peers use at most a quarter of a core.
After 3 of them the whole weight returns, and a withdrawal ends. That time doubles with the ordinary wait, so bursts cause no lasting oscillation.

**Rejected on paper.** An early return under load [has cost a p99 of 2.3 s](../../../decisions/ownership/weights.md#what-failed) for each trial, so the steps remain there. A busy loop that measures the available CPU would take it from a replica that has little.

**Cost.** A replica that is still slow takes its share of the next burst, and needs some seconds to shed it again.

**Tests.** `SmallFleetTest.takesWholeShareAgainOnceFleetIsIdle` and `IdleDetectorTest`. `LivenessCheck` is that of 0.3.0 again, without an exemption for withdrawn replicas.
