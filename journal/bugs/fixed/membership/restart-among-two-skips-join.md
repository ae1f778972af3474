# A restart in a fleet of two skipped the join

- **Found by** an independent tester, a model, on real processes (F2).
- **Symptom.** The new process was the route of half of the keys while it held none, and about 3,000 writes got `overloaded`.
- **Cause.** One standby beside one joined member counted as the cold start of a fleet.
- **Fix.** Standbys show a cold start only while no member has served for longer than a standby lasts.
- **Test.** `SmallFleetTest.refusesNoWriteInRestartAmongTwoReplicas`.
