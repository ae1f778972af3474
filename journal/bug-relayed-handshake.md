# Without TLS, a relayed handshake is not detected (open)

A lead from an earlier list, reproduced in a unit test by a developer, a model.

**Symptom.** A proxy passes the handshake of two replicas on, and replaces a later frame. The receiver delivers it.

**Cause.** Frames have a checksum but no MAC. docs/operations.md says that only TLS protects them.

**Not fixed.** A MAC for each frame needs a new peer protocol, and so a stop of the fleet: a negotiated one could be turned off by
the same proxy. Refusing plaintext off loopback would stop deployments that follow the manual.

**Test.** `TcpNetworkTest.rejectsFrameThatProxyReplacesAfterRelayingHandshake`, an expected failure
