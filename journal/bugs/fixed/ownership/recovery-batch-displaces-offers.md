# A recovery's batch left no memory for its own offers

**Found by** a developer, a model, in the simulator, with the test of [another fix](../state/failing-run-keeps-slots.md). It was not reproduced on real processes.

**How it showed.** After a fault had ended, a successor with a budget of 12 MB took over only 81 keys every 6 s.

**Cause.** The budget grants one item of any size, so a batch reserved up to 16 MB of a work limit of 7.5 MB. The replica then dropped most of the offers for lack of memory.

**Fix.** A batch of several keys reserves at most a quarter of the work limit.

**Cost.** Heaps below about 300 MB read a large log in more batches: about twice as many with 128 MB.

**Test.** The last step of `RecoveryMemoryTest.createsKeysWhileTakeoversOfAFailingRunFillTheirAccount`, which timed out without the fix.
