# Commands exited with 0 on a full disk

Found by the tools tester, a model.

**Symptom.** `orgs`, `jobs` and `get` succeeded with their output on `/dev/full`.

**Cause.** A `PrintWriter` only records its errors.

**Fix.** `Main` checks it.

**Cost.** A listing that is piped to `head` can exit with 1.

**Test.** `MainTest.failsIfOutputCannotBeWritten`
