# One root whose gets failed blocked cold starts and rejoins

Found by the membership tester, a model.

**Symptom.** With 500 or a timeout for the gets of one dead log's root, new replicas exited at their start timeout, and a fenced one did not rejoin.

**Cause.** The fixes of [unreachable joiners](unreachable-joiner-is-ready.md) and [repeated seals](refused-links-repeat-seals.md) made a join wait
until each silent peer is shown dead. That takes a read of its root, which is retried without limit.

**Fix.** A join stops waiting for such a read after twice the answer time of a challenge. The timeout seals nothing.

**Cost.** Such a join takes about 4 s longer, a rejoin for each such root. If that peer runs behind a partition, the replica joins without reaching it.

**Test.** `EngineFaultTest.completesColdStartWhileGetsOfOneDeadRootFail` and `rejoinsWhileGetsOfOneDeadRootFail`
