# A mild fault of most replicas moved all load to the rest

- **Found by** an independent tester, a model, on real processes (F1).
- **Symptom.** Two of three replicas were paused for 200 ms of every 600 at half of the fleet's capacity. Both sealed again and again, and over half of the writes took more than 10 s.
- **Cause.** Lost probes alone sealed a log. Nothing asked whether the other members could take the load.
- **Fix.** A replica that still serves with its fault follows [the yield rule](../../../decisions/ownership/yielding.md). One whose requests fail seals as before.
- **A regression of that fix,** found by a tester, a model. A replica that kept its keys with a slow store never noticed that its requests for heads then failed, and one with 2 s for each request kept keys whose writes took 14 s. With a fault, a failing object or a probe of 1.2 s now counts as a failure. `HealthTest.withdrawsSlowReplicaBesideBusyPeerOnceItCannotServe` covers both, but only its slow requests fail without that change. For failing heads, the tester's script had a slowest write of 3.7 s in each of three runs, against 9 to 31 s in four runs before.
- **Test.** `SmallFleetTest.savesWritesWhileTwoOfThreeReplicasHaveShortPauses`, `YieldRuleTest` and `SealControllerTest`.
