# The answer to a large outbox message was never saved

Found by the client tester, a model.

**Symptom.** With `withLateCompletion`, an entry stayed pending with a message of 8 MiB and a heap of 128 MB. With a message and an answer of 7 MB each, every attempt ended with `limit_exceeded`.

**Cause.** Each report had the whole message, in case the entry was gone.

**Fix.** A report of over 1 MiB is first sent without the message, and with it after a `stale_report`. Smaller ones, which include the ledger's, are unchanged, so that a late payment still takes one write.

**A regression.** At first, the second report waited 3 s like a resend. A tester of the fix, a model, showed that it was then lost in the last seconds of a drain.

**Cost.** A large late completion takes one more request.

**If the entry is gone**, the report needs the message, and three limits then stopped it. Each was reproduced with a message of 8 MiB and the budget of a 128 MB heap.

| Cause | Fix |
| --- | --- |
| Message and answer counted against the input limit of 12 MiB | Only the answer counts. A peer's frame holds 64 MiB |
| The holder reserved log memory for the input of 20 MB, which a report never writes | Only the completion's own write is admitted |
| Another entry's attempt held 40 of the 50 MB for work, and the report was refused | One large report is always admitted, and a report that waits counts against its outbox, so further attempts wait |

Holding the attempt's reservation until the report is saved was rejected on paper: the report would wait for its own 40 MB.

**Limit.** The heap needs about five copies of a report. With `-Xmx128m`, a message of 8 MiB with a small answer completes. With an answer of 12 MB, neither of the test's two cases did; one did with 160 MB, and both with 192 MB.

**Tests.** `LateCompletionTest`, `LargeLateCompletionTest`.
