# A refused answer was dropped, and its webhook was sent again

**Found by** simulator seed 92003532: a webhook of a healthy cluster made no progress for 20 s.

**Cause.** Eleven answers of one key arrived within a second, and one report was refused as `overloaded`. The dispatcher resubmitted only answers for a late completion, since any other entry becomes due again.
So the receiver got the webhook a second time, 31 s later.

**Fix.** Every answer is resubmitted every 3 s until it is saved or rejected. A drain still waits only for the answers that no later attempt would repeat.

**Wrong guess.** That the checker's 20 s were too short for a retry after 30 s. The receiver no longer fails in that phase, so no retry should have been needed.

**Test.** `OutboxExecutionTest.resubmitsRefusedAnswerWithoutAnotherAttempt`.
