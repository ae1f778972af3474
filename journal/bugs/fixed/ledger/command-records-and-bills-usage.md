# Listings failed after a command that recorded and billed usage

Found by a developer, a model, while [fixing a related read](included-usage-of-older-quarter-hour.md).

**Symptom.** If an application's command recorded usage and created its invoice, every event listing over that write got 410.

**Cause.** The reader inferred such usage from the meter's old and new slots, from which the invoice had removed it.

**Fix.** Within an application's command, `Usage.RECORD` also writes its sums for each quarter hour, with the number of the newest invoice. That orders them among the invoices of the same write.
Records from below feature level 4 are inferred as before.

**Cost.** Such a command writes one more small entry for each meter. `Transaction.getCommandName` is new, and a plain event looks that name up in a set.

**Tests.** `IncludedUsageTest`.
