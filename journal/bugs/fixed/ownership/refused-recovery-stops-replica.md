# A survivor exited when it refused a recovery

**Found by** a tester, a model. It is a regression of [the fix for a survivor's budget](survivor-exceeds-budget.md).

**How it showed.** Four of five replicas with 64 MB were killed while writes went on. The survivor exited within 10 s with a `ConcurrentModificationException` in `Recoverer.updateRecoveries`.

**Cause.** If a takeover has cached a log's indexes, `LogReader` calls back synchronously. A recovery that did not fit then removed itself from the map that was being iterated.

**Fix.** The loop iterates over a copy, as the loop over the takeovers does. A recovery removes only itself. It has no cost.

**Test.** `SurvivorMemoryTest.refusesARecoveryWhoseIndexesATakeoverHasCached`, whose scenario threw that exception without the fix. The real case then had no exit.
