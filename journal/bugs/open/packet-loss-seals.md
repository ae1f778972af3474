# Packet loss of under 1 s seals a healthy replica (open)

Found by the core tester, a model, on real processes.

**Symptom.** All peer packets of one replica were dropped for 0.7 s. In 4 of 12 faults it sealed itself, and writes got `unknown` or `cut_off`. With 0.45 s none did.

**Cause.** Inferred: TCP doubles its retransmission timeout, so the silence lasts 1.4 to 1.65 s. The partition rule waits 1.1 s.

**Failed attempt.** With a wait of 1.9 s, three fault tests failed, which require a real partition to be resolved within 2 s. Reconnecting during the silence would avoid the
backoff, but every paused replica would then wake to handshakes from all its peers. That was not tried.

**Test.** `PartitionTest.toleratesRetransmissionDelayAfterPacketLossOfOneSecond`, an expected failure
