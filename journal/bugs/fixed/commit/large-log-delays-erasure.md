# A large sealed log delayed every erasure

- **Found by** the ownership tester, a model.
- **Symptom.** After a replica with 110,000 keys was killed, an erasure took 196 to 235 s.
- **Cause.** A recoverer has 32,768 offers outstanding, and a busy successor deferred each by 30 to 60 s, so the delays added up.
- **Fix.** A successor counts the delay from the log's first offer; offers that arrive 30 s later are due at once. The erasure now takes 81 s. Offers that are
  unacknowledged for over a minute no longer count as outstanding.
- **Cost.** On a busy fleet, the later keys of a large log are taken over without pacing.
- **Test.** `BusyMachineScenarioTest.completesErasureInStatedTimeAfterCrashOfReplicaWithManyKeys`.
