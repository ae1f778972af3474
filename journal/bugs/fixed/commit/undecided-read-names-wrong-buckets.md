# An undecided read of zonal buckets was reported as corruption

**Found by** seed 113003301 at fbc577c2, and seed 124001949 at 92ef8827.

**Symptom.** A read without a replica failed as corrupt, and said that none of the three zonal buckets answers. A standby would have stored such a key as damaged.

**Cause.** One bucket was rolled back or unreachable, a segment's only other copy was in the second, and no replica survived long enough to seal the log in 15 s. Rule 31 forbids an answer until that seal.
But nothing was damaged, and the error described the read's latest attempt, which had just begun.

**Fix.** Unless too many buckets have lost data, the failure is transient: a tool reports a timeout, and a standby repeats its read. The error names a bucket whose marker is gone, and gives a repeated attempt a second for its answers.
The simulator accepts that timeout from a store read, and still requires each read after the faults to succeed.

**Rejected.** Waiting without a limit: `fsck` has no timeout of its own there, and a tool's timeout would not name the buckets.

**The same mistake elsewhere.** A takeover answered such a failure with `corrupt_state`, and `fsck` reported the root as corrupt. The takeover now reads again until its calls time out, and `fsck` reports `unreadable`.

**Test.** `ZonalScenarioTest.timesOutAndNamesEmptiedBucketIfReadCannotDecideSingleCopy` and `reportsNoCorruptionWhileTakeoverCannotReadBuckets`.
