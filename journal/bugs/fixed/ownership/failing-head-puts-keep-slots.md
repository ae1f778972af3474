# Failing head puts of small keys blocked every new organization

**Found by** a tester, a model, as a lead without a case.

**How it showed.** One of two replicas with 128 MB was killed while the head puts of its 2,000 organizations of 6 KB failed. From 9 s later until the end of the fault, all 192 slots were in use, and every event for a new organization timed out.

**Cause.** A takeover of up to 64 KB released its slot only if it could reserve its head. [The fix for failing runs](../state/failing-run-keeps-slots.md) covered only reads.

**Fix.** Without that reservation it abandons the put, as [large takeovers](failing-head-puts-block-takeovers.md) do. A retry queues behind the waiting requests, and behind all requests if it has none itself.
The same case then saved every event within 0.9 s.

**Cost.** Each retry reads the head and records again, and holds a slot until its put has failed. A put that lands late costs one round. No change of format or protocol.

**A related lead.** `takeover_slots_used` read 246 at the end of this fault, and then 0. Takeovers that had released their slots take them again without waiting, so a value above 192 is no leak.

**Test.** `RecoveryMemoryTest.createsKeysWhileTakeoversWithFailingHeadPutsFillTheirAccount`, which failed without the fix.
