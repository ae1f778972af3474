# An import opened thousands of connections

**Found by** a tester of the [larger pool](../../open/timed-out-put-rolls-back-minio.md), a model. Imports had up to 4,029 descriptors instead of 601. At a hard limit of 1,024, one exited with 1.

**Cause.** The pool was the only bound on a tool's requests, and requests that had not expired could use the room of the expired ones.

**Fix.** `RequestLimiter` bounds the unexpired requests to 512 for each address. Root and segment puts have 32 more, so that the queue does not delay commits, as it did not with the larger pool.
The bound on expired puts follows the heap: 4,096 took about 30 MB, which nearly filled a replica of 64 MB.

The tester's import then exited with 0 twice at a limit of 1,024, with 601 descriptors. Against an overloaded MinIO it had 1,244, since expired puts still keep their connections.

**Cost.** Requests beyond 512 wait again, as in 0ae465f.

**Tests.** `opensAtMost512ConnectionsForUnexpiredRequests`, `boundsConnectionsOfExpiredPutsByHeap` and `sendsRootPutAheadOfQueuedRequestsAndThenEachOfThem` in `S3ResponseTest`.
