# The size probe rejected writes that fit the store

Found by a tester of the size probe, a model. Behind a proxy with a limit of 1 MiB, a write of 900 KB always got a final `limit_exceeded`, and for a
minute so did other keys' writes of 600 KB.

**Cause.** The probe is a quarter larger than the input. Its refusal set the limit to half its size, and that estimate caused final errors.

**Fix.** A refused probe is followed by one of the write's size plus 36 KiB, for the rest of its run. Only that refusal makes the error final.

**Failed attempt.** Bisecting the store's limit took about ten uploads, and a write within its precision of 4 KiB still ended the log.

**Cost.** A write within 36 KiB of the limit is rejected.

**Test.** `SizeLimitTest`.
