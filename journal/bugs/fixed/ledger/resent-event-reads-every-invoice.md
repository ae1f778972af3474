# Each resent event decoded every invoice since its first version

Found by an independent tester, a model, on real processes.

**Symptom.** After a restore that kept 200 invoices of 100 meters, a resent event took 15 to 22 ms of CPU, and 80% of a batch got `overloaded`. After 100 later invoices of 800 kB, one event was not saved in 30 s.

**Cause.** A regression of [this fix](resent-usage-without-version.md). To replay the moves that are not undone, `MeterSteps.readSteps` scanned those of all meters, and loaded each one's invoice.

**Fix.** The steps are stored when they happen, for the meters that have `UndoneMoves`. A restore adds its own to that entry. A void, and a creation that takes a returned sum, go to a second one. No other move can affect an undone event, which is in no slot. A resent event reads those two entries, and no invoice.
A creation's move now lists the meters of which it took a returned sum, so that its step is the same when a later restore undoes it. Undone events that cancel out have no sum, so they no longer count as credited by the next invoice.

| Option | Defect |
| --- | --- |
| Skip the creations whose move lacks the meter (on paper) | A move lists only the exceptional meters, so that skips the invoice with the credit |
| Store every later step (on paper) | Each invoice then rewrites a growing entry for each meter, without end |
| One entry for each later step (on paper) | Voids times meters count against the limit of a later restore |

**Cost.** A restore stores a second step of about 60 bytes for each line that it keeps. A void reads one more name for each line. A resent event still replays its meter's steps in memory.

**Test.** `ResendCostTest.resentEventReadsFewEntriesAmongManyKeptAndLaterInvoices`; without the fix, it reads 126 entries.
