# One organization's writes stopped the large jobs of others

**Found by** the client tester, a model. 0ae465f has it too.

**Symptom.** One client wrote 1.7 MB a second to one organization. Other organizations' jobs with a 100 KB invoice ran only after that load had ended, 56 to 69 s late.
One value of 7 MB whose checkpoint failed had the same effect.

**Cause.** Timers yield to requests, so a firing of 75 KB or more needed 90% of the log's backlog free. The requests of one key may keep over a third of it in use.

**Fix.** `LogBacklog` records which due bytes timers have written. The due bytes of requests count only against the headroom that a request needs too.
The same jobs now ran within 0.6 s, also beside eight clients and during both faults.

**Rejected on paper.** A lower requirement, or one that falls with the wait, would let a burst of timers cause refusals of requests [again](../../../decisions/time/timer-backlog.md).

**Cost.** Beside a busy key, large timers can add a tenth of the backlog's limit.

**Tests.** `HeapAccountingTest.firesLargeTimerWhileRequestsOfAnotherKeyAwaitACheckpoint`. `limitsTheBacklogOfLargeTimersToATenth` passes with and without the fix.
