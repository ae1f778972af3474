# A short overload caused refusals for half a minute

**Found by** an independent tester, a model, on three one-core replicas: after the loss of one, after a restart of all, and in overlapping restarts.

**Symptom.** Hundreds of thousands of attempts got 429 or `overloaded` over 10 s after membership was stable, although the replicas could carry the load.

**Cause.** Several limits refused a backlog that was far below the timeout. The retries then took the CPU that would have drained it. Resends also multiplied the calls that waited for takeovers.

**Fix.** Unparsed requests wait in an `AdmissionQueue`, the queue of cold keys counts keys, and a resend replaces its waiting call. [The decision](../../../decisions/http/admission-queue.md) has the trace and the figures.

**Cost.** In a lasting overload, an admitted request waits about a second longer. More calls wait for cold keys, up to a quarter of the work limit as before.

**Remaining.** Survivors with little spare CPU [still refuse attempts](../../open/key-moves-saturate-cores.md) after 10 s.

**Tests.** `AdmissionQueueTest`, `OverloadedServerTest.savesEventsThatArriveInShortOverload`, `RetriedOverloadScenarioTest.refusesNoForwardWhileBacklogIsBelowTwoSeconds`,
and `admitsFurtherWritesOfColdKeysThatAlreadyWait` and `keepsOneCallForResendsThatWaitForColdKey` of `AdmissionScenarioTest`.
