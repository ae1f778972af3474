# A waiting read delayed the answers of saved writes

**Found by** seed 124003131, shortly before 13ab0f92.

**Symptom.** Below feature level 3, the resend of a first submission was answered `duplicate` by the holder that had applied it. Four saved writes were also answered 0.35 s late, or timed out.

**Cause.** A key's callbacks waited in arrival order. A duplicate that needed version 43 preceded the writes 39 to 42, which waited for a run, so those waited for 43 too.
A checkpoint did not wait in that queue. It removed the write's submission tag before the write's callback had recorded the submission.

**Fix.** The callbacks are ordered by version, and then by arrival.

**Test.** `LogKeyEntryTest`.
