# Idle connections without a token failed the probes

Found by the stress tester, a model.

**Symptom.** With 6,400 idle TLS connections, every new HTTP connection was closed. The probes of the Kubernetes manifest also
failed once TLS was turned on.

**Cause.** The limit refused the newest connection, whoever held the others. The manifest did not state the scheme of its probes.

**Fix.** The HTTP port uses the `ConnectionLimiter` of the peer port. The manifest states the scheme, and when to change it.

**Cost.** At the limit, a pooled connection that has not yet sent a request can be closed.

**Test.** `HttpConnectionTest.closesOldestUnauthenticatedConnectionAtConnectionLimit`
