# A large put that had landed was repeated without bound

Found by the client tester, a model.

**Symptom.** MinIO behind nginx paused for 7 s during a 7 MB put. The put landed, and up to 24 repeats got 502. Its organization
accepted no write for 10 s after the pause.

**Cause.** MinIO answers 412 and closes before it has read the body. nginx fails to write, and reports 502 unless it reads the
response first. Uploads and swaps read back only after a 412, so they ended only when an attempt won that race.

**Fix.** After a transient failure of a conditional put of 256 KiB or more, the S3 adapter precedes the next attempt with a GET of
one byte. If that shows the condition false, it reports the rejection and sends nothing. Roots and stream slots are exempt, since
a GET would delay commits, and a replica whose root puts fail moves to a new log.

**Rejected.** A read-back in `StoreClient` would leave the put recorded as failing for 15 s, for which a replica may give up its keys.

**Cost.** One GET before each such retry, up to its timeout of 3 s.

**Test.** `S3ResponseTest.checksConditionBeforeItRepeatsLargePut`
