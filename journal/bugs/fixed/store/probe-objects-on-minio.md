# Health probes left objects on MinIO

Found by the membership tester, a model.

**Symptom.** After puts under a prefix had failed, `.probe` objects remained under `heads/`, `pages/` and `logs/`, also after an erasure.

**Cause.** The [probe of a prefix](../membership/prefix-fault-keeps-keys.md) sends `If-Match` for an absent object, which MinIO accepts.

**Fix.** A probe that stores or finds the object deletes it. If the last response is lost or the last delete fails, `fsck --collect` deletes it, and so does an erasure if it is among the pages.
`fsck --collect` also deletes a large body that a stopped probe left under `probes/`.

**Failed attempts.** On an absent object, MinIO 2025-01-20 also accepts `If-Match: *`, and `If-Match` together with `If-None-Match` or `If-Unmodified-Since`.
A wrong `Content-MD5` made it answer `400 BadDigest` and store nothing, but [hid prefix faults](../membership/probe-digest-hides-faults.md), and was reverted.

**Cost.** Up to two deletes for each such probe on MinIO.

**Tests.** `ShardProbeTest`, `BucketCheckerTest.collectsObjectsThatProbesHaveLeft`, `ErasureScenarioTest.deletesProbeObjectAmongPages`.
