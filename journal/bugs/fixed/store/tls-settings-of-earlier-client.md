# Three TLS settings of 0.3.0 could not reach the store

**Found by** an independent tester, a model, on real processes. No release had it.

**Symptom.** Every store request failed with an endpoint whose host ends in a dot, with an indented `--store-ca` file, or with a TLS 1.2 server that has only ChaCha20.

**Cause.** [The new store client](../../../decisions/store/store-client.md) used Netty's defaults. Vert.x had removed the dot for SNI, ignored whitespace in PEM files, and enabled all ciphers of the provider.

**Fix.** `StoreConnector` does the same, and reads the file with Vert.x's parser.

**Tests.** `S3ResponseTest.sendsSniWithoutTheTrailingDotOfTheHost`, `trustsAnIndentedCertificate` and `reachesAServerWithOnlyChaCha20`.
