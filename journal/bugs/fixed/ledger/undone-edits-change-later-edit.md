# Undone edits made a later edit add or drop a run

Found by a tester of the job edits, a model, on real processes. [The fix for cycles of edits](edit-cycle-changes-run-count.md) caused it.

**Symptom.** `0 0 * * *` UTC becomes `0 19`, `0 0` and `0 19` in New York, and `0 0` UTC again. Three months later, an edit to `0 0` New York charged one day twice.

**Cause.** The history kept the undone schedules, so that edit counted as an edit back, with a shift that was 24 hours from the direct one.

**Fix.** `ScheduleHistory` is a stack, and each record has the shift of one edit. After an edit back, the history equals that before the undone edits.

**Cost.** An edit to an undone schedule follows the rules for a single edit.

**Test.** `JobUndoTest.ignoresUndoneEditsInLaterEdit` and `JobPeriodPropertyTest.ignoresUndoneEditsInLaterEdits`
