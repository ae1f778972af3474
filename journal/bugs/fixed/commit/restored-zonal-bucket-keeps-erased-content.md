# A zonal bucket that returned with old data kept erased content

Found by an independent tester, a model, on real processes of 0.3.0.

**Cause.** `fsck` collects only the segments of retired logs, and an open log swept a bucket only for a stream or an erasure.

**Fix.** A log that finds one of its markers lost sweeps that bucket. An erasure renews the markers, so a copy from before it lacks one, and an idle log notices within a minute. `fsck` cannot tell which segments of an open log no root needs, and is unchanged.

**Test.** `ErasedContentScenarioTest.collectsRestoredSegmentsOfOpenLog`
