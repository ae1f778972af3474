# After an early end, a holder listed its round twice, and its erasures stalled

**Found by** an independent tester, a model, on real processes, half an hour after [early ends](../../../decisions/ownership/early-end.md) were added. No release had it.

**Symptom.** A successor died before its head put, while the holder's log puts took 700 ms, and a request for the key reached the holder. All 40 later erasures on that replica stayed pending. Balances were right.

**Cause.** The holder's takeover read its own log, which lacked the release, and took the round for one whose head put it had abandoned (rule 4). It listed that round again.
The second entry replaced the first in the custody, so the first was never dropped, and no purge could remove its writes. `reserved.pml` has one entry for each log, and cannot show that.

**Fix.** `ReleasedRounds.releaseRound` waits for the release of a round that is in custody, and lists nothing.

**Test.** `EarlyEndScenarioTest.listsRoundOnceIfHolderTakesKeyBackBeforeItsRelease`
