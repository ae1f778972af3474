# A put that timed out replaced later puts on MinIO

**Found by** the tools tester, a model. With four stalls of MinIO of 3.5 s, `import` exited with 0 in 4 of 8 runs while 1 to 6 referenced pages were placeholders.

**Cause.** At a timeout, `S3Exchange` closed the connection. MinIO 2025-01-20 then cancels the request and releases the object's lock, but a rename that has begun
continues in the background. So a put whose condition once held can commit after the retry and the next put.
A script showed that on MinIO alone, on two cores with 200 clients. Each sent a conditional put, retried it after a random timeout, and replaced it:

| At the timeout | First put | Timeouts | Acknowledged puts undone |
| --- | --- | --- | --- |
| Close the connection | `If-None-Match` | 7,767 | 292 |
| Close the connection | `If-Match` | 6,259 | 169 |
| Leave it open | `If-None-Match` | 7,777 | 0 |
| Leave it open | `If-Match` | 6,185 | 0 |

So 0ae465f exposes its roots and heads in the same way. Its pages were safe, since all their puts had the same bytes; [placeholders](../../decisions/commit/late-put-after-erasure.md) ended that.
The tester's first guess, that MinIO skips the condition of a cancelled put, was wrong.

**Fix.** A write that was sent in full still fails at its timeout, but its connection stays open until the response, for up to 60 s.
A new name for each attempt of a placeholder would have protected only pages and runs. The tester's script then lost no page in 12 runs; without the fix, 2 of 5 runs did.

The first version assumed that such a connection leaves the pool of 512. A tester of the fix, a model, showed that it does not: unanswered head puts stopped healthy keys for 51 s.
The pool now has room for them (`servesRequestWhileManyExpiredPutsKeepTheirConnections`).

**Cost.** Up to 4,096 more connections during a stall. MinIO finishes those puts instead of cancelling them, and a retry waits for the lock.

**Damaged data.** The content of such a page is gone. `fsck` reports it as missing; import into an empty location again.

**Open.** A kill, a reset, a proxy's timeout or those two bounds still close a connection. The store then breaks its contract after an unbounded delay, which no client can exclude.
In that tester's 70 kills, one seal was undone and none of 56,670 saved writes was lost. Before the fix, replicas exited in 2 of 2 runs with long stalls, and one run lost writes; with it, in 0 of 4.
Behind nginx with the settings of docs/stores.md, the script undid none of 5,304 aborted creations, against 83 of 3,645 without it.

Writers now [refuse a MinIO without a proxy](../../decisions/store/store-contract.md) unless that is allowed.

**No read can detect it.** The late put can land after any read-back, and then leaves the bucket of a fleet that was killed before the later puts. Only a protocol that never relies on a conditional put is immune:
each writer would put objects under names of its own, and then list those of the others. That is a second round trip for every commit, on every store, so the store is refused instead.

**Tests.** `S3ResponseTest.keepsConnectionOfSentPutOpenUntilItsLateResponse`. `StorageScenarioTest.keepsWritesIfStoreCommitsPutOfDeadHolderOverLaterOne` is an expected failure.
