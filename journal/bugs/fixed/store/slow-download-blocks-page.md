# One slow store response blocked all reads of a page

- **Found by** the tester of the [slow link fix](../membership/slow-link-livelock.md), a model.
- **Symptom.** While one GET of a 2 MB page arrived at 20 KB/s, every read of that page got 503, although a retry would have succeeded.
- **Cause.** That fix restarts the timeout with each 32 KB, and later reads join the load in flight.
- **Fix.** `S3Exchange` hedges a download that outlasts its first timeout, and uses the first complete response. The read now succeeds after 4 s.
- **Rejected.** Aborting the download was not built: on a slow link it discards the received bytes, and marks the object as failing.
- **Cost.** One hedge at a time for each replica, with a fixed timeout and a buffer outside the memory budget. A download whose only hedge is slow too takes its full time.
- **Test.** `S3ResponseTest.hedgesDownloadThatOutlastsItsFirstDeadline`.
