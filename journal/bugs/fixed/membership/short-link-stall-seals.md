# A stall of the links for 0.9 s sealed replicas

Found by the faults tester, a model.

**Symptom.** Seals with `reason=partition`, and failed writes. In seed 93005485 of the simulator, one direction of one link was
silent for 0.8 s, and promise 5 failed.

**Cause.** The partition rule waited for the seal wait (0.8 s) from the first unanswered ping, without the suspicion timeout (0.3
s) that a paused process gets.

**Fix.** It waits for both. A loser names the winner to its peers only after 0.8 s, and they wait 0.3 s from that report.

**Cost.** A real partition is resolved about 0.3 s later. A loss of packets lasts until TCP retransmits, which can be longer than
the fault.

**Test.** `PartitionTest.toleratesStallOfAllLinksForOneSecond`
