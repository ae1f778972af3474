# Health probes left objects on MinIO

Found by the membership tester, a model.

**Symptom.** After puts under a prefix had failed, `.probe` objects remained under `heads/`, `pages/` and `logs/`, also after an erasure.

**Cause.** The [probe of a prefix](bug-prefix-fault-keeps-keys.md) sends `If-Match` for an absent object, which MinIO accepts.

**Fix.** The put also has a wrong `Content-MD5`. MinIO 2025-01-20 answers `400 BadDigest` and stores nothing, and the probe counts that as a rejection.

**Failed attempts.** The first fix deleted the object, which remained after a lost response, a failed delete or a crash. On an absent object, that MinIO also accepts
`If-Match: *`, and `If-Match` together with `If-None-Match` or `If-Unmodified-Since`.

**Cost.** None. No release sent such probes, so `fsck` needs no rule for their objects.

**Test.** `S3ResponseTest.probeStoresNothingIfStoreIgnoresIfMatchForAbsentObject`, which replaces `ShardProbeTest`.
