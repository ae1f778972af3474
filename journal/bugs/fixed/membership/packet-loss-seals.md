# Packet loss of under 1 s sealed a healthy replica

Found by the core tester, a model, on real processes.

**Symptom.** All peer packets of one replica were dropped for 0.7 s. In 4 of 12 faults it sealed itself, and writes got `unknown` or `cut_off`. With 0.45 s none did.

**Cause.** Inferred: TCP doubles its retransmission timeout, so the silence lasts 1.4 to 1.65 s. The partition rule waits 1.1 s.

**Failed attempt.** With a wait of 1.9 s, three fault tests failed, which require a real partition to be resolved within 2 s.

**Fix.** After 0.9 and 1.0 s of silence, a replica opens a test connection to a suspect whose root advances, which a paused one's does not. If a handshake succeeds, packets pass again, and the partition rule waits 1 s longer for the retransmissions.

| Three real processes, ten faults each | Seals before | After | Failed writes before | After |
| --- | --- | --- | --- | --- |
| 0.7 s | 4 | 0 | 111 | 0 |
| 0.9 s | 10 | 0 | 291 | 0 |

A loss of 4 s still sealed the isolated replica.

**Cost.** A partition that lets new connections pass in one direction is resolved 1 s later. A loss of a full second or more can still cause a seal.

**Tests.** `PartitionTest.toleratesRetransmissionDelayAfterPacketLossBelowOneSecond` and `PeerKeysTest.opensATestConnectionThatCarriesNoMessage`. The case with a full second is an expected failure.
