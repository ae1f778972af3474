# Two faults of a receiver's answer failed valid attempts

Found by the client tester, a model.

**Symptom.** A `paid` answer with a Latin-1 byte or `NaN` in an ignored member left the invoice `collecting`. After a 204 with a body,
the next attempt on that connection failed, whatever its organization.

**Cause.** The parser validates the members that it skips. HTTP defines no body for 204, so those bytes became the start of the next
status line. Only a body that is itself an HTTP response would have been taken for the next answer.

**Fix.** Non-ASCII bytes are masked before parsing, since no member that is read can have one, and `NaN` and `Infinity` are skipped.
A connection is not reused after a 204 whose `Content-Length` is above 0. Netty removes `Transfer-Encoding` from such a
response, but a chunk's size is a malformed status line, so it can only fail an attempt.

**Cost.** A new connection after each such answer. An error message shows a non-ASCII `status` or `currency` with `?`.

**Tests.** `WebhookResponseTest.ignoresOtherMembersThatAreNotStrictJson` and `closesConnectionAfterBodyThatStatusForbids`
