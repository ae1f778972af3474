# A deeply nested member of a `paid` answer left the invoice collecting

The jobs developer, a model, reproduced this lead on real processes.

**Symptom.** The provider answers `paid` beside a member that is nested over 1,000 deep. Each attempt fails, and the charged invoice stays `collecting`.

**Cause.** Jackson's default limits on depth, and on the length of names and numbers, also apply to skipped members.

**Fix.** `AnswerReader` allows 100,000 levels, and numbers of any length, which it never converts.

**Failed attempt.** It blanked deep content before parsing, and allowed names of any length. That caused [three worse bugs](unlimited-answer-members.md).

**Cost.** A deeper answer, or one with a name of over 50,000 bytes, is refused with an error that names the limit.

**Test.** `WebhookResponseTest.ignoresOtherMembersBeyondDefaultLimitsOfParser`
