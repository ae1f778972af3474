# A fenced holder answered `duplicate` for an undone event

Found by an independent tester, a model.

**Symptom.** A holder that was cut off with half of its peers answered the resend of an event that a restore had undone with `duplicate`, and the event was lost.

**Cause.** A duplicate without a result was answered from memory, since a saved id stayed saved. A restore ends that.

**Fix.** Rule 7 confirms every duplicate like a read, except a resend of the saved submission, which is concurrent with any restore that has undone it. That keeps the fast answer for the writes in flight at a crash. A caller's own retry now waits for the next batch or one shared GET.

**Tests.** `RestoreScenarioTest.fencedHolderDoesNotConfirmUndoneWrite`, its mutant, and `MUTANT_UNCONFIRMED_DUPLICATE` in `restore.pml`. With a paused holder the test passed without the fix, because a holder confirms its log after a pause.
