# MinIO without a proxy was accepted on loopback, and as a zonal bucket

Found by an audit of the documents, and by two independent testers, all models.

**Symptom.** With default settings, replicas wrote to a MinIO that [can undo saved puts](../../open/timed-out-put-rolls-back-minio.md). A zonal MinIO at any address was accepted if the regional endpoint was on loopback.

**Cause.** The refusal exempted loopback for the sake of development, and asked only the regional endpoints. The loss does not depend on the address: it was first shown on loopback.

**Fix.** The exemption is deleted. Deciding by each bucket's own endpoint would have fixed only the zonal case. CI runs its demo through nginx with the manual's settings, and checks that the direct endpoint is refused.

**Cost.** A local MinIO needs the proxy or `--allow-direct-minio`. The demo without `--store` uses the emulator, and is unchanged.

**Tests.** `BucketTest.refusesToWriteToMinioWithoutOverride`, `ZonalMinioTest`
