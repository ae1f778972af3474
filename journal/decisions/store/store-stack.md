# One health table, and one HTTP store with dialects

## Problem

At 04821e5a two classes each detected "a second of failures", with expiries of 10 and 15 s, and each saw other requests. `S3ObjectStore` mixed connections, timeouts and counters with S3's
URLs and error codes, so a second API would have copied about 300 lines. Five classes tested object names by prefix or regular expression. Two limiters paced the tools' reads on one link, and read each other's state.

## Choices

| Part | Choice | Not chosen |
| --- | --- | --- |
| Failures | `StoreHealth` sees every request of a replica, and has one `AttemptHistory` for each failing request, with one expiry of 15 s | 10 s, which is below a LIST's timeout plus its backoff |
| Names | `ObjectKind` classifies a name, and `StoreRequest` has the method, name and kind | A request object in every call of `ObjectStore`: it changes each caller and about 20 stores, and lets a name and its kind disagree |
| Priority | Stays a property of the client's queue in `StoreScheduler`. Commits are urgent in the HTTP store by their kind | A field of `StoreRequest`, which nothing would read |
| APIs | A `StoreDialect` builds and signs each request, and parses its response. `HttpObjectStore` has the rest | A subclass for each API, which could override timeouts and hedging |
| Differences | `StoreCapabilities` has only the size of a delete batch | Listing order, prefix rules and overwrite interval: no code reads them yet |
| Tools | `PacedStore` has one `LatencyLimit` for each shard. A head read costs a sixteenth of a page, and has its own queue | Moving that into `StoreScheduler`; see below |

`PacedStore` and `StoreScheduler` share no request. The first serves store readers, writers and `fsck`, reacts to latency, and allows 512 pages for each shard. The second serves the protocol, reacts to throttling, and allows 256 requests in all.
In one class, the tools would either get that lower bound and the retry queues, or need a mode that bypasses every other part. That was not built or measured. The tools therefore still answer throttling only by backoff.

`RequestLimiter` stays, because the connection pool also counts the connections of expired writes.

## Measurements

Alternating runs on a shared machine, with the emulator on loopback.

| Measurement | Before | After |
| --- | --- | --- |
| Process CPU for each put of 1 KB through the whole stack, 64 in flight, in µs; before is 04821e5a | 32.2, 43.2, 41.3 | 32.5, 28.5, 43.5 |
| Export of 10,000 small organizations on `s3-standard`, in s; only the limiter differs | 6.7, 5.5, 5.4 | 5.3, 5.3, 5.5 |
| The same with a GET median of 100 ms and a p99 of 1.5 s | 24.9, 30.6, 25.8 | 25.6, 25.6, 26.5 |

None of the differences exceeds the noise. `SlowLinkTransferTest` passes unchanged; a real slow link was not run.

**Wrong guess.** The whole build exported in 6.0, 6.0 and 6.9 s against 5.6, 5.1 and 6.2 s for 04821e5a, and the new limiter was the first suspect. The second row excludes it.

**Cost.** An object that nothing requests again counts as failing for 15 s instead of 10. After a latency spike, the head limit no longer resets when idle: it grows from at least 64 by a quarter in each round trip with a queue.

## What a further store must change

A store implements `StoreDialect`, and is chosen in `Bucket.openShard`. These parts still assume S3 or one bucket:

- `Bucket` builds one `S3Signer`, and `StoreLocation` accepts only `s3://` and AWS credentials.
- `HttpObjectStore` adds `Content-Length` after signing, and Azure's Shared Key signs that header.
- A store that bypasses the replica's `StoreHealth` is invisible to health checks, retry queues and the check for versioning.
- `SlotStore` is a class over one `StoreClient`. Outside it, `SegmentCollector`, `LogRetirer` and `fsck` find slots in a listing of the log's prefix, and `FencedUploadStore` recognizes them by name.
