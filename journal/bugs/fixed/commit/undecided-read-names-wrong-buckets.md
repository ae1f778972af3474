# An undecidable read blamed zonal buckets that answered

**Found by** seed 113003301, at fbc577c2.

**Symptom.** A past read failed, and said that none of the three zonal buckets answers.

**Cause.** One bucket had been rolled back, a segment's only other copy was in the second, and no replica survived long enough to seal the log in 15 s. Rule 31 requires the refusal until that seal.
The error described the read's latest attempt, which had just begun.

**Fix.** The error names a bucket whose marker is gone, and gives a repeated attempt a second for its answers.
The simulator's check was too strict: while faults last, it now accepts a past read that is refused because a zonal bucket has lost data.

**Test.** `ZonalScenarioTest.namesOnlyEmptiedBucketIfReadCannotDecideSingleCopy`.
