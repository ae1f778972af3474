# A deeply nested member of a `paid` answer left the invoice collecting

The jobs developer, a model, reproduced this lead on real processes.

**Symptom.** The provider answers `paid` beside a member that is nested over 1,000 deep. Each attempt fails, and the charged invoice stays `collecting`.

**Cause.** Jackson's default limits on depth, and on the length of names and numbers, also apply to skipped members.

**Fix.** `AnswerReader` overwrites content below 100 levels with spaces before it parses, and allows names and numbers of any length.
Raising the depth limit instead would allocate an object for each of up to ten million brackets.

**Cost.** The syntax of that content is not checked.

**Test.** `WebhookResponseTest.ignoresOtherMembersBeyondDefaultLimitsOfParser`
