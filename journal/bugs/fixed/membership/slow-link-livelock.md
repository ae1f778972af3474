# A burst on a slow store link never ended

- **Found by** the history tester, a model.
- **Symptom.** After 60 writes of 1 MB at 30 Mbit/s, 59 keys were unwritable for over 400 s, and 1.5 GB was sent. Reads did the same.
- **Cause.** The deadline assumed 2 MB/s for each transfer. Concurrent transfers were all aborted while they advanced, and all retried together.
- **Fix.** The deadline starts again with each 32 KB. `TCP_NOTSENT_LOWAT` keeps the kernel from accepting a whole upload at once. Large puts that have timed out anyway,
  as behind a buffering proxy, are retried one at a time. The writes now recover in 37 s with 138 MB sent, where the link needs 32 s and 120 MB.
- **Cost.** A large put takes one write for each 32 KB. An upload at just over 10 KB/s is no longer replaced; a download is [hedged](../store/slow-download-blocks-page.md).
- **Test.** `S3ResponseTest.completesTransfersThatAdvanceForLongerThanTheTimeout`.
