# A scan of the retained changes omitted those before a gap

**Found by** an independent tester, a model. After one write without a history, `…/changes` returned only the later ones, with status 200.

**Cause.** `KeyRead` reported a gap without the earlier records of its page, so the scan skipped it as a missing start.

**Fix.** It passes those records on first. The read then gets 410, which names the missing version.

**Test.** `HistoryGapScenarioTest.returnsRecordsBeforeGapOrFails`.
