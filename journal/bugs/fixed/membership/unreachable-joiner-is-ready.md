# A replica that reached no running peer was ready

Found by the client tester, a model.

**Symptom.** In a rolling deploy that turned on TLS, new replicas answered 200 on `/readyz` and then sealed themselves; 240 events
were `unknown`.

**Cause.** One second without an answer counted as a cold start.

**Fix.** It counts only once each peer has answered or a challenge has shown it dead. The log of the seal names the likely causes,
and docs/operations.md has the procedures for TLS and tokens. The start fails at its timeout and not at once, since the same
silence may be a partition that heals.

**Cost.** After a loss of all replicas, ones with new names are ready when the old logs are shown dead, not after 1 s.

**Test.** `EngineFaultTest.joinerIsNotReadyUntilItReachesRunningPeers`

**Open, with no attempt.** A rolling change needs a second accepted token, or a mode that accepts plaintext beside TLS, and both are features (`TcpNetworkTest.connectsPeersWhileTlsIsTurnedOn`, an expected failure).
