# The size probe rejected writes that fit the store

Found by a tester of the size probe, a model. Behind a proxy with a limit of 1 MiB, a write of 900 KB always got a final `limit_exceeded`, and for a
minute so did other keys' writes of 600 KB.

**Cause.** The probe is a quarter larger than the input. Its refusal set the limit to half its size, and that estimate caused final errors.

**Fix.** After a refused probe, further probes bisect the store's limit, until the input fits or the limit is known to 4 KiB. An error is final only
if the write is at least as large as a refused object.

**Cost.** About ten uploads for the first oversized write in a minute. A write within about 4 KiB of the limit can still end the log.

**Test.** `SizeLimitTest`.
