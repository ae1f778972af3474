# Large messages failed if a peer port accepted no new connection

Found by the membership tester, a model.

**Symptom.** With SYN packets dropped, transactions of 70 KB got `unknown`. With them rejected, a healthy replica was sealed three times in 23 s.

**Cause.** The [second connection](large-frame-blocks-pings.md) was the only path for such messages, and its refusal counted as that of the peer.

**Fix.** After it fails to open, they use the first connection until a later attempt succeeds. Its failure is never reported as a refusal.

**Cost.** The first message waits for the connect timeout of 1 s. During the fault, pings can wait behind large frames.

**Test.** `TcpNetworkTest.sendsBulkMessageOnEstablishedConnectionIfPortRefusesNewOnes`
