# Usage windows omitted imported usage once it was invoiced

**Found by** an independent tester, a model, on real processes of 0.3.0.

**Cause.** A scan starts two hours before `from`, since no event is dated further ahead. An import's usage can be.

**Fix.** The first scanned record of each meter has its earlier slots. If one reaches the range, the read gets 410. That covers earlier imports too, which a refusal of such timestamps would not.

**Test.** `ImportedHistoryTest.keepsImportedUsageInWindowsAfterInvoice`.
