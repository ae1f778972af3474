# An emulator that had run out of file descriptors refused all writes

**Found by** the lead, a model, [at 400 replicas](../../../measurements/separate-machines-0.4.md). An emulator with 20,000 connections stayed down after its stall had ended.

**Cause.** It accepted connections up to the process's limit. The creation of its next segment then failed, and after a failed commit it refuses writes until a restart.
The run's logs are gone, so this is the cause in the test, and only the probable one there.
It closes a connection once it reads the client's close, which an HTTP thread that waits for the disk does not do, while the accepting thread continues.

**Fix.** `AcceptLimiter` leaves further connections in the kernel's backlog once seven eighths of the free descriptors are taken.

**Test.** `DescriptorLimitTest`.
