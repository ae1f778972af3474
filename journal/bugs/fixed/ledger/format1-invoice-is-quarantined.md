# An invoice over 10,000 meters with format 1 history is quarantined

**Found by** the tools tester, a model. With 10,000 meters and 6 days of usage that c3e1efa had imported, a replica on one core quarantined `invoice.create` in 3 of 3 runs.
It passed with four cores, with 5,000 meters, and with data that this release had imported. 0ae465f has the bug too.

**Cause.** One run exceeds the command timeout of 1 s. In a profile of 440 samples, 42% were in `Format1History.applyInvoice`: 26% in deleting billed entries and 16% in reading the billable ones.
Another 31% were in the prefetch, in which format 1 has seven of each meter's nine or ten names. The binary searches within pages took 46% of all samples.
Format 1 has no index of sums, so the run also reads every unbilled day. A retry after `quarantine release` can be quarantined again.

**Attempt.** A build prefetched one history name for each meter instead of six, and its invoices deleted no billed entries. With 30 days on one core, both of its invoices passed, while the unchanged
build was quarantined in 4 of 5 attempts (one run each). On a busy machine, two more runs had no quarantine, but their first invoices got 504.

It was not kept. Only invoices delete the history of a meter without new usage, and without the prefetch an invoice over a long history runs again for each page.
The run would also still grow with the history.

**Fix.** `orgledger migrate` moves the history to the day index, 200 entries in a write (`Format1Conversion`). An invoice on an unconverted key is as slow as before.
Converting within the invoice would not bound it, and a takeover runs no code of the ledger. The quarantine was not reproduced again on one core.

**Tests.** `AgedUsageTest`: `boundsTheFormat1HistoryThatOneRunOfAnInvoiceScans` counts scanned entries, because the timeout depends on the machine; `billsTheSameUsageAfterAConversion`. `MigrateCommandTest`.
