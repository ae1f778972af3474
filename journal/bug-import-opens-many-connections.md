# An import opens thousands of connections (open)

**Found by** a tester of the [larger pool](bug-timed-out-put-rolls-back-minio.md), a model. Imports had up to 4,029 descriptors instead of 601. At a hard limit of 1,024, one counted 39 valid lines as bad, and exited with 1.

**Cause.** The pool was the only bound on a tool's requests, and requests that have not expired can use the room of the expired ones.

**Not tried.** A separate bound of 512 on those requests. The bound on expired puts should also follow the heap: 4,096 took about 30 MB, which nearly filled a replica of 64 MB.

**Test.** `S3ResponseTest.opensAtMost512ConnectionsForUnexpiredRequests`, an expected failure.
