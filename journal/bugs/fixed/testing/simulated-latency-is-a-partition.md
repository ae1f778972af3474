# The simulator injected a partition after its faults had ended

**Found by** the simulator: seed 42008087 at commit 1da6cd9f.

**Symptom.** One of two replicas sealed itself as cut off, 10 s after the last fault and 2.3 s after it had rejoined. A write got `cut_off`, which failed promise 5.

**Cause.** The test was wrong, and the rejoin a coincidence. At 18.206 s, an ack drew a latency of 1,252 ms from a lognormal distribution with a median of 3 ms. Links are FIFO, so that
direction was silent for as long, and two replicas have no relay. A silence of 1.1 s is a partition by design. The distribution has no maximum, so no threshold in the product can pass every seed.

**Fix.** Once the faults end, a message takes at most 1 s, the documented tolerance. That changes about one message in ten million, and no check. The fault phase keeps the whole tail.

**Test.** `SimulationTest.injectsNoPartitionAfterFaultsEnd`
