# One truncated response counted as a damaged object

Found by the state tester and, for read-backs, by the core tester; both are models.

**Symptom.** A get without `Content-Length` ended early with its connection. In the rewrite of an id page, that left an erasure `pending`. In the read-back of a
put, it blocked the key's checkpoint for the round, or stopped the replica with "checksum mismatch".

**Cause.** The S3 adapter took the end of the connection for the end of the object. One failed merge also stopped all merges of its key.

**Fix.** Such a body is accepted only if it fills the requested range, matches an ETag that is an MD5 hash, or a conditional get of the next byte answers 416.
Otherwise the request has failed, and is retried. Refusing all such bodies would break gateways that never send a length. Merges resume 10 s after a failure.

**Cost.** A hash, and at most one more get, for each response without a length.

**Tests.** `S3ResponseTest.acceptsBodyWithoutContentLengthOnlyIfItIsComplete`, `Format1ErasureTest.retriesRewriteOfRunsAfterFailedRead`.
