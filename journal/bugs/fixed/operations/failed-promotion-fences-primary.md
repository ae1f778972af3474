# A failed promotion left neither cluster serving

Found by an independent tester, a model.

**Symptom.** One damaged history file, a damaged inbox file, or a log that was trimmed at feature level 2 failed `promote` after its fence, also when repeated.

**Cause.** The fence preceded the first read of the history, and no step could do without it. A trimmed root was taken for an archived one.

**Fix.** The history and the keys are read before the fence. A trimmed log without an end marker gets one. `--discard-history` finishes after any damage of the history, and for a standby that is behind the retention. See [verified-promotion](../../../decisions/state/verified-promotion.md).

**Cost.** The command takes longer before its fence.

**Test.** `VerifiedPromotionScenarioTest.refusesDamagedHistoryBeforeFence`, `finishesAfterHistoryIsDamagedBehindFence`, `refusesDeletedIntervalObjectBeforeFence`, `refusesDamagedKeyBeforeFence` and `endsTrimmedLogWithoutEndMarker`
