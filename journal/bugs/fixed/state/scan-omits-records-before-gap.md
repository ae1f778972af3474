# A scan of the retained changes omitted those before a gap

**Found by** an independent tester, a model. After one write without a history, `…/changes` returned only the later ones, with status 200.

**Cause.** `KeyRead` reported a gap without the earlier records of its page, so the scan skipped it as a missing start.

**Fix.** It passes those records on first. The read then gets 410, which names the missing version.
The first fix covered only a gap before a later record. A second tester got an empty list where the key's last write had no record, so both cases now share that code.

**Test.** `HistoryGapScenarioTest.returnsRecordsBeforeGapOrFails` and `failsIfLastWriteHasNoRecord`.
