# Sixteen unanswered TLS handshakes stalled the store requests for 10 s

**Found by** an independent tester, a model, on real processes. No release had it.

**Symptom.** A front of the store reset its connections, and for 1 s accepted new ones that it never answered. Writes then took up to 9 s, where 0.3.0 took 0.15 s.

**Cause.** [The new store client](../../../decisions/store/store-client.md) opens at most 16 connections at a time, and each counted until its handshake's timeout of 10 s.

**Fix.** An attempt counts for 250 ms. A request that still waits then gets another one. The tester's case now has the usual latency as soon as the fault ends.

**Test.** `S3ResponseTest.opensFurtherConnectionsWhileHandshakesAreUnanswered`.
