# Incomplete TLS handshakes exhausted the heap

Found by the stress tester, a model.

**Symptom.** 19,000 connections to the peer port, each with part of a ClientHello, caused an `OutOfMemoryError` in 6 to 12 s.

**Cause.** Vert.x reports a connection only after its TLS handshake, so nothing counted them. Connections that awaited their proof
had no limit either.

**Fix.** `TcpNetwork` adds the TLS handler itself. `ConnectionLimiter` counts each connection and its TLS input in the memory
budget until it authenticates, and closes the oldest at the limit. Refusing the newest would let a flood lock out peers.

**Cost.** The 5 s for authentication now include the TLS handshake. Handshakes may use an eighth of the memory for work.

**Test.** `TcpNetworkTest.boundsIncompleteTlsHandshakesAndStillAcceptsPeer`
