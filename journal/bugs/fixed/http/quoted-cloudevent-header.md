# A quoted CloudEvents header billed another organization

**Found by** an independent tester, a model, on real processes.

**Symptom.** `ce-subject: "Acme Corp"` saved the event for an organization whose name had the quotes. A retry of a structured event with `ce-id: "order 1"` counted twice.

**Cause.** The HTTP binding requires a receiver to unescape a quoted string before it decodes percent signs. Only the second step existed.

**Fix.** A value that is one whole quoted string is unescaped first. Any other quote stays a character of the value, as before. An event that such a sender retries across the upgrade has two ids, so the changelog has an upgrade step.

**Test.** `EventSendersTest.unquotesCloudEventHeadersBeforePercentDecoding` failed without the fix.
