# A duplicate's status or round was inexact

**Found by** the design's own analysis. In each case the write was applied once, and the answer had its version.

**Symptom.** A first submission was answered `duplicate` if its answer was lost with its holder, or if over 600,000 writes preceded the resend. After 128 writing rounds, a duplicate had a later round than the first answer.

**Cause.** Submission ids were only in the holder's memory, and a head kept 128 past rounds. Two histories left the same bucket: the lost forward was applied, or another caller's request with the same id was.

**Fix.** From feature level 3 on, each [id record](../../../decisions/state/complete-id-records.md) has its round and a submission tag. Ids from before that level keep the old answers.

**Tests.** `CompleteIdScenarioTest`, `DelayedAttemptScenarioTest`, `RestoredRoundTest` and `IdBlockCodecTest`. The simulator checks both properties across rounds.
