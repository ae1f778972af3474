# Bursts over many keys delay small writes (partly open)

**Found by** a review of the test history, by a model: the soak test misses its p99 of 300 ms, and CI turns that bound off.

**Symptom.** In the simulator, 60 KB writes to 200 keys gave another key's small writes a p99 of 1,420 ms. Writes of 250 KB did not, since they skip the root.

**Cause.** Records of up to 64 KB filled the root to 8 MB. Beyond that, every write waits for a spill, which then has tens of megabytes.

**Fix.** Once the root has 1 MB, records above 4 KB wait for a spill. The p99 is 216 ms. Records just below 4 KB on 3,200 keys then filled the root (p99 876 ms), so that limit now falls with
the square of the root's size. Only records about as small as a write can keep it out of the root.

**Cost.** While the root is that large, those records need two puts in turn. The format is unchanged.

**Open.** A soak run of 45 s, on four cores of a busy machine, had a p99 of
475 ms before and 396 ms with the fixed limit, one run each. The simulator charges no CPU for bytes, so it lacks [the copying](../../../decisions/testing/soak.md) that probably dominates there. [Pacing such bursts](../../../decisions/http/bulk-pacing.md) later brought that run within its bound.

**Test.** `LargeWriteBurstScenarioTest`. Only the soak test shows the open part.
