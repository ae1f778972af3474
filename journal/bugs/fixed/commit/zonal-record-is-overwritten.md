# A wrong endpoint, or a new set, replaced what the zonal record knew

Found by an independent tester, a model, on real processes of 0.3.0.

**Symptom.** After one replica had run without `--zonal-endpoint`, tools could not read the streams. In a new set, erasures waited for a bucket that was already declared destroyed.

**Cause.** Each log stored its endpoints before any request to them, and took declarations only from the record of its own set.

**Fix.** A log replaces a recorded endpoint only once it has a marker there, and counts the bucket as usable only after that. A new record copies the declarations of all recorded sets, by URL and endpoint. An existing record never does: its set may have saved segments in that bucket.

**Tests.** `ZonalRecoveryScenarioTest`
