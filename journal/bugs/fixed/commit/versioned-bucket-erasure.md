# A versioned bucket kept erased content

- **Found by** the tools tester, a model, on MinIO.
- **Symptom.** The erasure was `complete`, while noncurrent versions had the content.
- **Cause.** The start-up probe did not look for versioning.
- **Fix.** A writing process refuses a shard whose probe puts return an `x-amz-version-id` other than `null`. `GetBucketVersioning` would need a further permission, and
  deleting versions would mean 1.7 million of them for each replica and day.
- **Cost.** Such a bucket needs its versioning suspended before the upgrade. Versioning that is enabled later is noticed only at the next start.
- **Test.** `BucketTest.refusesAVersionedBucketUntilVersioningIsSuspended`.
- **Upgrade step.** It first said to delete the noncurrent versions once. The tools tester, a model, showed on MinIO that objects from before the suspension
  become noncurrent later, so the step and the error now name a lifecycle rule.
