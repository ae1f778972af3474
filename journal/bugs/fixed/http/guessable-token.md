# `x` was a valid token

Found by a reviewer, a model.

**Symptom.** A replica on a public address started with a token of one character.

**Cause.** Only blank tokens were refused.

**Fix.** Both ports require 16 characters off loopback, 5 of them distinct. No check can prove that a token is random.

**Cost.** A fleet with a shorter token must replace it before the upgrade.

**Test.** `LedgerServerTest.refusesGuessableTokenOffLoopback` and `ReplicaBuilderTest.refusesGuessableTokenOffLoopback`
