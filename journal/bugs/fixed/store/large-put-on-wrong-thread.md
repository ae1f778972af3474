# A secondary engine's large put ran on the first engine's store thread

**Found by** a developer, a model, who read the store client before replacing it. It was not seen on real processes.

**Symptom.** A secondary engine's put of over 256 KB waited for the first engine's store thread. It then changed its own shard's addresses and limits from that thread, and neither is thread-safe.

**Cause.** All engines share one holder of the credentials, which also signed. It signed a large body on a worker of the first engine, and a Vert.x future continues on the context that has created it.

**Fix.** Each shard's client hashes on its own workers, and has its own signer. Only the credentials are shared.

**Test.** `ConnectionPoolTest.sendsALargePutWithoutTheThreadOfItsCredentials`.
