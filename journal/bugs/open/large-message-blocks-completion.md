# The answer to a large outbox message was never saved

Found by the client tester, a model.

**Symptom.** With `withLateCompletion`, an entry stayed pending with a message of 8 MiB and a heap of 128 MB. With a message and an answer of 7 MB each, every attempt ended with `limit_exceeded`.

**Cause.** Each report had the whole message, in case the entry was gone.

**Fix.** A report of over 1 MiB is first sent without the message, and with it after a `stale_report`. Smaller ones, which include the ledger's, are unchanged, so that a late payment still takes one write.

**A regression.** At first, the second report waited 3 s like a resend. A tester of the fix, a model, showed that it was then lost in the last seconds of a drain.

**Cost.** A large late completion takes one more request.

**Open.** If the entry is gone, the report needs the message, and the same limits apply. Removing them needs a report in several writes, which was not tried.

**Tests.** `LateCompletionTest`: `completesEntryWhoseMessageAndAnswerTogetherExceedTheInputLimit`, and the expected failure `runsForACancelledMessageThatExceedsTheInputLimitWithItsAnswer`.
