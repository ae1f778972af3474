# Listings failed after a command that recorded and billed usage

Found by a developer, a model, while [fixing a related read](included-usage-of-older-quarter-hour.md). An independent tester, a model, showed the other symptoms on real processes.

**Symptom.** If an application's command recorded usage and created its invoice, every event listing over that write got 410, as after a resent event of a kept invoice.
With status 200, an event got the timestamp of a later one in its quarter hour, and a command whose events had the sum 0 listed none.

**Cause.** The reader inferred such usage from the meter's old and new slots.

**Fix.** Within an application's command, `Usage.RECORD` also writes each event to an entry, with the number of the newest invoice. That orders the events among the invoices of the same write.
Records from below feature level 4 are still inferred, now also for a sum of 0. Their timestamps are exact only to the quarter hour, since nothing more was stored.

**Cost.** Such a command writes one more entry for every 16 events. `Transaction.getCommandName` is new, and a plain event looks that name up in a set.

**Tests.** `IncludedUsageTest`.
