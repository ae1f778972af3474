# A log whose member object was deleted saved writes after `lossless true`

Found by an independent tester, a model, on real processes.

**Symptom.** After the deletion of a running replica's object under `members/`, a promotion lost 92 of 229 acknowledged events.

**Cause.** The fence sealed only the logs of the listed members. The archive and the inbox skip the other logs too.

**Fix.** The check and the fence also list the roots. A root that has a commit, is not retired and has no member object is damage to the history (rule 62). The check refuses it, the fence seals it, and `--discard-history` finishes without the loss of a write. Sealing alone would have left a feed with a gap.
That costs a listing of `logs/` before the fence and one after it, and one get of each retired root, normally before the fence. It is not measured on an old cluster.

**Test.** `VerifiedPromotionScenarioTest.sealsLogWhoseMemberObjectIsDeleted` and `sealsLogWhoseMemberObjectIsDeletedBehindFence`
