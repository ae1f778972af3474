# A failed size probe counted as passed

**Found by** a developer, a model, in the code of the size probe.

**Symptom.** A proxy with a limit of 1 MiB answered the probe of a write of 2.2 MB with 503. The write was applied, its commit got 413, and the log was sealed.

**Cause.** Every result but 413 raised the probed size.

**Fix.** Only an answer to the put's condition does. After any other failure the write runs again, with a backoff of up to 1 s, and requests a new probe. So the probes end when the request expires.

At first a timer kept its reservation while it waited, so 300 such timers stopped those of all other keys, as a tester of the fix, a model, showed. It now waits without one, and starts again.

**Cost.** While all probes fail, a write of a new size above 512 KiB times out, even if its commit would succeed. The policy in the docs of 0ae465f allows the whole prefix, and that release already puts objects under `probes/` at each start.

**Test.** `SizeLimitTest.rejectsLargeInputWithoutSealAfterTransientProbeFailures` and `HeapAccountingTest.firesSmallTimerWhileTheSizeProbesOfOthersFail`.
