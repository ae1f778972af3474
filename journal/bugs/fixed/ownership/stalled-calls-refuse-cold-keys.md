# Requests that waited for a failing run got new organizations refused

**Found by** a tester, a model.

**How it showed.** One of two replicas with 128 MB was killed, and the gets of its largest run failed. At 1,200 events a second for 29,000 organizations, 12 probes of new organizations got `overloaded` in 45 s.

**Cause.** All calls for keys that are not loaded share one `QueueLimit`. Those behind the run counted as its backlog, and their timeouts as 10 s of queueing delay.

**Fix.** Once the object of a takeover, or the head of an unloaded state, is failing, its calls leave that queue without a recorded delay. Such *stalled* calls are refused above a quarter of the work limit, which they share with those of heavy keys.
The same case then had no refused probe.

**Cost.** More calls for failing keys wait for their timeout, where they were refused early. No change of format or protocol.

**Not covered.** An object that answers within the store timeout is not failing, however slowly, so its calls count as load.

**Test.** `RecoveryMemoryTest.createsKeysWhileRequestsWaitForAFailingRun`, which failed without the fix.
