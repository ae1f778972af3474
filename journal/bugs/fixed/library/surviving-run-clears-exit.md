# A surviving run clears the exit of another input (open)

**Found by** a tester of the quarantine fixes, a model. 0ae465f has it too.

**Symptom.** Three clients sent a correct request that allocates much, and a fourth sent one that fills the heap. The only replica exited every 12 s, and nothing was quarantined.

**Cause.** The provisional entry of each run replaced that of the earlier exit, and was removed when the run survived. So every exit counted as the first.

**Failed attempt.** An entry replaced only one with the same input hash, so one exit counted for a day. Each later large run of a correct command was then stored as
confirmed, and a deploy or any second kill quarantined it for 27 s, as a tester, a model, showed. Kills are common and heap-filling commands are not, so this was undone.

**Test.** `QuarantineTest.survivingRunClearsOnlyTheExitOfItsOwnInput`, an expected failure. `killThatSurvivingRunFollowsConfirmsNoLaterKill` fails with that attempt.
