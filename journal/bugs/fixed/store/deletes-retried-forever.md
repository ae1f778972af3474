# Deletions that could not succeed were retried forever

Found by two reviewers, both models, with real processes.

| Symptom | Cause | Fix | Afterwards |
| --- | --- | --- | --- |
| After a policy change, an idle replica sent 864 deletes in 15 s | S3 reports `AccessDenied` for each key inside status 200, which counted as transient | Such errors are classified by code. A batch is retried while any key has a retryable one | 1 in 15 s, and at most 7 under writes |
| On a store that needs 12 ms for each name, an erasure stayed `pending` after an outage of deletes | The batch of 1,000 exceeded the timeout of 10 s, and was retried unchanged | A batch is halved after a transient failure or 413, and doubled after a success within 2 s | Complete after 31 s, with one timeout |

Doubling after every success was not built: each second batch would time out on such a store. Never doubling would delete one object at a time after an outage.

**Cost.** Each deletion finds its batch size alone, so each large one on a slow store waits for at least one timeout.

**Tests.** `StoreClientTest`, `S3ResponseTest.classifiesKeyErrorsOfDeleteResponseByCode`.
