# A delayed attempt left after its entry was gone, or with little of its timeout

Found by the billing tester, a model, on real processes.

A holder that resumed from a pause sent webhooks that its successor had removed. After a store stall of 27 s, `declined` was accepted 3 s
into the attempt.

Nothing measured the time from an attempt's write to its send. The dispatcher tested a flag that a timer sets, and after a pause the
handler's thread runs before that timer. The stored deadline counted from the write.

The dispatcher now reads the monotonic and the wall clock just before it calls the handler. After over 2 s it submits
`orgledger.outbox.renew` first. The current holder refuses that if the entry is gone, paused, timed out or in a later attempt, and
otherwise restarts the deadline. `WebhookSender` reads the clock again once it has a connection, and gives up after its connect timeout
of 5 s. Dropping every late attempt instead would send nothing on a store that always takes over 2 s, so the limit doubles with each renewal.

A pause just after the last check still sends late. Only [keeping the id](settled-collection-gets-new-id.md) makes that safe.

Cost: one more write for an attempt whose save takes 2 to 4 s, and two up to 8 s. A renewal that reaches an older holder is refused, and the
entry is attempted again after its timeout.

Tests: `countsTimeoutFromHandlerCallAfterSlowSave` and `skipsDelayedAttemptThatHasEndedMeanwhile` in `OutboxExecutionTest`, and
`WebhookResponseTest.sendsNothingAfterTheConnectTimeout`.
