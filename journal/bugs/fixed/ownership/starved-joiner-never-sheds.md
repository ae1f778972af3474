# A joiner that was short of CPU never shed keys or requests

- **Found by** an independent tester, a model, on real processes (F3).
- **Symptom.** With a tenth of its core, a restarted replica stayed ready at its full weight, and a quarter of all writes took over 1 s.
- **Cause.** Only a joined member adapted, 30 s after its join, and the shortage kept the join from ending.
- **Fix.** [A replica yields in any phase](../../../decisions/ownership/yielding.md). Compilation and recoveries excuse a delay, but not a delay with under 30% of a core.
- **Failed attempt.** Exempting only the starved seal from the warm-up passed in the simulator, and left 19,413 of 154,271 real writes over 1 s: admission keeps the least delay below the 100 ms that it needs.
- **Test.** `SmallFleetTest.shedsKeysAndRequestsOfJoinerThatIsShortOfCpu` and `WeightControllerTest.reducesWeightDuringWarmUpIfShortOfCpu`.
