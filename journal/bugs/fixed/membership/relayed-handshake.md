# Without TLS, a relayed handshake was not detected

A lead from an earlier list, reproduced in a unit test by a developer, a model.

**Symptom.** A proxy passed the handshake of two replicas on, and replaced a later frame. The receiver delivered it.

**Cause.** Frames had a checksum but no MAC.

**Fix.** After the handshake, 16 bytes of an HMAC-SHA256 of the frame and its sequence number replace the checksum, for Java clients too. Each direction has
its own key, derived from the handshake's secret and both nonces.

The first guess was that a proxy could turn a negotiated MAC off, so that the fix needed a stop of the fleet. That is true of a new field. But release 0ae465f
accepts a nonce of any length, and its proofs cover both nonces, so each side puts its offer there. The proofs cover only the concatenation, whose boundary a
proxy can move, so the offers are at its two ends.

The first version broke `bench` and `chaos` with partitions: their proxy splits frames, and assumed 4-byte trailers. It now reads both offers.

**Cost.** 12 bytes and two HMAC computations for each frame, also over TLS. The client tester, a model, measured three replicas on one core each, where the JVM has no
SHA-256 intrinsic: 20 readers of 7 MB values completed 298 to 419 reads in 30 s, against 765 to 808 before, and the slowest small write took 1.0 s, against 0.4 s.
One healthy replica was sealed in one of 12 such runs. Connections to 0ae465f keep the checksum. Bare
acknowledgements have no MAC; a forged one only keeps a connection open.

**Test.** `TcpNetworkTest.rejectsFrameThatProxyReplacesAfterRelayingHandshake`, `rejectsFrameThatProxyReplays` and `refusesHandshakeWhoseMacOfferProxyRemoves`.
`ErasureUpgradeTest` connects processes of both releases, and `TcpProxyTest.holdsWholeFramesWithMacsIfBothSidesOfferThem` covers the proxy.

**Superseded** between replicas by [TLS](../../../decisions/membership/peer-tls.md). The MAC remains for Java clients and for replicas of 0.2.0, and a side that does not offer it is refused. The tests are now in `HandshakeTest`.
