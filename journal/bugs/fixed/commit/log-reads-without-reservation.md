# Reads of a sealed log kept records and gaps on the heap without a reservation

**Found by** a developer, a model, by reading the code after [an earlier fix](../ownership/recovery-records-not-counted.md).

**How it showed.** A holder with 1 GB and a log of 95 MB was killed. The gets of its newest run failed after the read of its index. The successor, with 96 MB, exited with an
`OutOfMemoryError` within 35 s. The gaps showed in the simulator, where a read of 3 MB of records requested 4.9 MB at once.

**Cause.** A read retains the records from the other runs while one run fails. A recoverer abandoned such a batch after 5 s, but its requests went on and kept it reachable. Each takeover then read
its own records, and gave up its slot with a reservation for its head only, which the next repeat of its offer removed. Nothing bounded the sum of a read's gaps.

**Fix.** A read ends with its batch, or with its takeover's step. A takeover reserves its records before it gives up its slot, and keeps that reservation for the step.
A range ends after 256 KB of gaps, and further ranges wait while the running ones have 1 MB.

**Cost.** A sparse read takes a round trip for each megabyte of gaps. Once the records of waiting takeovers fill their account, half of the work limit, further ones kept their slots, which [blocked all other takeovers](../state/failing-run-keeps-slots.md).

**Tests.** `RecoveryMemoryTest.reservesTheRecordsOfTakeoversThatWaitForAFailingRun` and `boundsTheGapsOfTheRangesThatAreBeingRead`; both failed without the fix.
The real case then had at most 61 MB live, and recovered all keys after the fault. Only that run checks the end of an abandoned read.
