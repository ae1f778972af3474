# A health probe with a wrong digest hid a prefix fault

Found by the data tester, a model.

**Symptom.** The emulator failed one replica's puts under `heads/`. That replica did not seal in 40 s, and a third of the writes to new organizations ended as `unavailable` or `unknown`.

**Cause.** To [leave no object on MinIO](../store/probe-objects-on-minio.md), the probe's put had a wrong `Content-MD5`, and `400 BadDigest` counted as a success.
A store or gateway that verifies the digest first never passes that put to the layer that fails.

**Fix.** That change is reverted. Any invalid request can be refused early, so the probe's put is valid again, and only its `If-Match` fails.

**Cost.** On MinIO, a lost response or a failed delete can leave a one-byte `.probe` object again.

**Test.** `BucketTest.failsHealthProbeOnlyWhilePutsUnderItsPrefixFail`
