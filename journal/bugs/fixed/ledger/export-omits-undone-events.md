# After a restore and an import, a resent event was billed again

Found by an independent tester, a model, on real processes.

**Symptom.** A restore kept a paid invoice with a late event of 500 units. After an export and an import, the event was sent again, and the repeated invoice of its period had 1500 in place of 1000.

**Cause.** `KeyScan` omitted the undone ids of events from an export, but `ResentUsage` [recognizes an event by that id](resent-event-is-billed-again.md).

**Fix.** From feature level 4, an export has all undone ids.

**Cost.** An export has one more item for each undone event, until its id expires.

**Test.** `RestoredRequestTest.billsEventOfKeptInvoiceOnceIfResentAfterImport`.
