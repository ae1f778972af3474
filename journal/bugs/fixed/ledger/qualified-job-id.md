# A job id that looked qualified collided with another job

- **Found by** the billing tester and the damage tester, both models.
- **Symptom.** The job U+0000 `orgledger/ledger/monthly` deleted the timer of the job `monthly`. A format 1 export with such a job was refused.
- **Cause.** The ledger also looks for a timer under the bare job id, where format 1 stored it. For this id, that is the stored id of another job's timer. In turn, the timer
  that format 1 had stored there was read as the other job's.
- **Fix.** `Format1Timers` decides. The timer is the first job's only while that job is scheduled, has its entry of format 1, and has no qualified timer. It is moved before
  another job needs its stored id, and an export gives it its qualified id. Deciding by which of the two jobs exists fails as soon as both do.
- **Cost.** One more entry lookup for each operation on a timer of a namespace.
- **Test.** `SharedKeyTest.jobWhoseIdLooksQualifiedLeavesOtherTimersUnchanged` and `runsJobOfFormat1WhoseIdLooksQualified`.
