# Each violation of the store contract gives a named error

## Problem

Three properties of real stores broke a guarantee without an error. A model that compared stores with their documentation found the last two on MinIO 2025-01-20.

| Property | Effect |
| --- | --- |
| An overloaded MinIO [commits a put over later ones](../../bugs/open/timed-out-put-rolls-back-minio.md) | Saved writes are lost. Only the manual asked for a proxy |
| Versioning is enabled after start-up | An erasure was `complete` while six versions had its content |
| `If-Match` is accepted for an absent object | A delayed put stores erased content again, and the start-up probe did not test that |

## Options

| Property | Option | Verdict |
| --- | --- | --- |
| Late commits | Read back every commit | Another round trip for each commit, and the late put can land after that read too |
| | Fail each put that is answered with `Server: MinIO` | Chosen, at first [only off loopback](../../bugs/fixed/store/minio-on-loopback.md). The first put is the start-up probe's. Readers still work, so the data can be exported |
| Versioning | Fail puts or deletes | Stops billing, or the retirement of logs, for a fault that only concerns erasures |
| | Read the bucket's setting | Another permission, and a poll |
| | A replica that has seen a version id confirms no purge, and completes no erasure | Chosen. Each erasure puts the head and every open log's root before it completes, so the signal needs no request |
| `If-Match` | Refuse the store | Excludes the tested MinIO, also behind its proxy |
| | Warn, and sweep after 1 and 30 minutes | Chosen. The sweeps run on every store, since a network can duplicate puts anywhere |

The page sweep does not load the key. It lists the pages, waits for a moment without a checkpoint or merge, and then reads the head.
Listing `logs/` for late runs would take one request for every 1,000 objects of all logs that ever existed, so the replica that retires a log stores a marker for that log instead.

## Limits

- The header shows only that no proxy replaced it. A proxy that cancels puts, and replaces it, is not detected.
- Versioning that has ended before an erasure's [last probes](../../bugs/fixed/store/versioning-in-another-shard.md), and that no running replica has seen, is not detected.
- Content is in the bucket from a late put until the next sweep. The last sweeps are [stored](../../bugs/open/duplicated-upload-after-erasure.md#the-bound), so they survive any stop.
- Each retirement costs two more listings, and for a stream's writer also the reads of its tombstones and of the members' roots.

## Tests

`BucketTest.refusesToWriteToMinioWithoutOverride`, `BlockingShardTest`, `ErasureScenarioTest.staysPending…` and `ErasureScenarioTest.sweep…`. The refusal, the warning and the versioning problem were also seen on a real MinIO.
