# A replica that could not open its log blocked every erasure

- **Found by** the ownership tester and the limits tester, both models.
- **Symptom.** A replica lost the store, or its root puts failed, after it had put its member object. It stayed `standby`, and all erasures stayed `pending`.
- **Cause.** An erasure waits for every listed member. This one answered pings, so nobody sealed it, but it had no open log with which to answer the purge.
- **Fix.** After 20 s without an open log, the replica answers pings for that log as another process would. Its monitors seal and retire the log by the existing rule, also
  those of 0ae465f, and the replica rejoins like any fenced one. A self-seal could not work, since it needs the store.
- **Cost.** While only its root puts fail, a replica leaves one retired root about every 20 s, and an erasure can take that much longer.
- **Test.** `ErasureScenarioTest.completesWhileReplicaCannotOpenItsLog`.
