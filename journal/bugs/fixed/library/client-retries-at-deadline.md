# The Java client reported `unknown` for a write that was not applied

**Found by** CI: two client tests failed one run in seven on busy cores, and were then changed to accept it. An audit of the tests, by a model, listed that change.

**Cause.** The client retried a refused write until its deadline. An attempt that was open then made the result `unknown`.
The replica's own timeout ended 100 ms before the deadline whatever the round trip, so a held attempt on a slower link did the same.

**Fix.** A write without an unresolved attempt gets no attempt in the last 100 ms plus two round trips. The first half of a timeout is exempt, so that a short one still has retries.
The replica's timeout is shorter by one round trip. A link's round trip is the shortest time in which it has opened or answered an attempt.

**Cost.** A write that would have succeeded in that last period is `unavailable`. A replica that stalls for longer still makes the result `unknown`, which is then true.

**Test.** `ClientTimeoutTest.reportsARefusedWriteAsUnavailableAtEveryTimeout` tries 534 timeouts in virtual time, with round trips of 1, 40 and 150 ms. Four of its six cases fail without the fix.
