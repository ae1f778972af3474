# One batch over many keys stopped every replica

- **Found by** the library tester, a model.
- **Symptom.** After one `submitAll` of a 20 ms command on 2,400 keys, or of 1,600 large invoices, all replicas exited.
- **Cause.** Each key was within its share of the thread, so the whole frame ran in one event, which the watchdog took for a hang.
- **Fix.** `FairScheduler` also has a budget over all keys: 100 ms for each pass through the event queue. Further calls wait for slices, and are refused after half of their timeout.
  Reads without a takeover use it too, and the reads of an absent key stop after 20 ms.
- **Rejected.** With a full pause after each long run, the batch took 38 s. The pause is now an eighth while no other key runs.
- **Cost.** Such a batch takes longer than its CPU time: 25 s for 16 s on each replica.
- **Test.** `AdmissionScenarioTest.servesOrRefusesOneBatchOfExpensiveWritesToManyKeys`.
