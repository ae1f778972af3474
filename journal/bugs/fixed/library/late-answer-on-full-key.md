# A late payment was dropped on a key at its size limit

A lead from reading the source, which the core tester, a model, reproduced on real processes: `paid` arrived for a settled collection while the
organization had 256 MiB, and the invoice stayed `open` with no payment.

The report of an answer is an ordinary command, so it got `limit_exceeded`. A timely answer passes, since it removes a larger outbox entry, and
would otherwise be repeated. A late one has no entry. The error of a failed attempt was lost in the same way.

Both are now exempt from the key's limit, as the start of an attempt already was. The limits of one write still apply.

Cost: a key can exceed 256 MiB by one late completion for each attempt, and one error text for each entry.

Test: `OutboxExecutionTest.savesLateAnswerOnFullKey`.
