# An answer had later content than its version

Found by the billing tester, a model.

**Symptom.** Without an `Idempotency-Key`, a `PUT` of a job was answered with another request's definition after the holder was
killed.

**Cause.** Such results were not stored, and a lost one was replaced by a read.

**Fix.** They are stored like all others, and `UnstoredWrite` is deleted with its test. Answering `unknown` when the read has
another version would have failed requests in deploys.

**Cost.** Each invoice or job write without a key keeps its answer for 24 hours.

**Test.** `AnswerPositionTest.answersWithOwnResultWhenAnotherWriteFollowsLostAnswer`
