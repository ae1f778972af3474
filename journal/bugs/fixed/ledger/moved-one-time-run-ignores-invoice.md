# A moved one-time run ignored the invoice that replaced it

**Found by** the client tester, a model. After an invoice `fee-T` and an edit of `run_at` from T, the fee was charged twice.

**Cause.** Only cron schedules map runs to periods, so the run looked for the id of its new time.

**Fix.** The job records its moves (`RunMoves`), and the run also looks for the ids of its former times. Linking the invoice during the edit
would be shorter, but a restore repeats the edit before the invoice.

The first version also counted a `PUT` after a cancellation as a move. A tester of the fix, a model, showed that the next fee was then never invoiced
(`invoicesOneTimeRunThatFollowsCancellation`).

**Cost.** Up to 20 records in a job. A holder of 0ae465f [refuses that run](old-holder-repeats-moved-one-time-run.md).

**Test.** `JobInvoiceTest.replacesMovedOneTimeRunButNoLaterOne`.
