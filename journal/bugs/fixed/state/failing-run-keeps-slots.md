# One failing run blocked every new organization again

**Found by** a tester, a model. It is a regression of [the reservation of log reads](../commit/log-reads-without-reservation.md).

**How it showed.** Two replicas with 128 MB held 18,000 organizations each. One was killed, and the gets of its largest run failed after the read of its index.
From about 45 s later until the end of the fault, every event for a new organization timed out.

**Cause.** A takeover that waits for a failing run releases its slot only if it can reserve its records. Once the account was full, 192 takeovers kept all slots.

**Fix.** Without that reservation, a read of a failing log ends after 500 ms, which frees the slot and the records. A takeover with requests retries a second later, behind the requests that were waiting.
One without requests ends, and its custodian repeats the offer. A retry of all of them with their original arrival times would precede every new request.

**Cost.** While a run fails and the account is full, a takeover can wait 600 ms for a slot, and longer if hundreds of affected keys have requests. A read of that log's other runs must then finish within 500 ms.

**Test.** `RecoveryMemoryTest.createsKeysWhileTakeoversOfAFailingRunFillTheirAccount`, which failed without the fix. The real case then saved every event during the fault, with a full account.
