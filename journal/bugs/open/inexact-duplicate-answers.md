# A duplicate's status or round can be inexact (open)

**Found by** the design's own analysis. In each case the write is applied once, and the answer has its version.

| Symptom | Cause | Expected failure |
| --- | --- | --- |
| A first submission is `duplicate`, if its answer is lost with its holder | [Submission ids](../../decisions/state/submission-ids.md) are only in the holder's memory | `DelayedAttemptScenarioTest` |
| The same, if over 600,000 writes precede the resend | That set has 8 MiB | `AppliedSubmissionsTest` |
| A duplicate has a later round, after 128 writing rounds | A head keeps 128 past rounds | `PastRoundsTest` |

**The status has no fix in this format.** Two histories leave the same bucket: the lost forward was applied, or another caller's request with the same id was. The sender must answer `saved` in
one and `duplicate` in the other, and can observe no difference. Answering `saved` in both would tell two callers that each made the write.

Storing the submission id would fix it, with 8 more bytes in each 32-byte record. Released builds could not read those records, so it needs a new format and a full stop. It was not built.

**The round has no fix with a bounded head.** The number of rounds in 35 days has no bound, and every takeover reads and writes the head. A larger count only moves the limit. A round
in each record would fix it, with the same change of format.
