# The upgrade stopped a running replica of format 1

Found by the tools tester, a model.

**Symptom.** Beside an old replica with `--commit-interval-ms 5000`, `import` upgraded the bucket, and the replica exited.

**Cause.** Four seconds without a commit counted as death, but the commit that answers a challenge waits for the commit interval.

**Fix.** From the third challenge on, the challenger is a draining member that does not exist. An old replica monitors it, gets no
answer and puts a challenge of its own, which needs no commit and names the replica. A longer wait would only move the limit.
Connecting to the peer port fails behind a firewall, and cannot tell a paused process from one that awaits TLS.

**Cost.** One second more after a killed fleet. An old fleet that is found this way seals and retires one empty log.

**Test.** `Format1ProcessTest.refusesUpgradeBesideReplicaWithLongCommitInterval`
