# A full survivor trimmed unchanged logs repeatedly

**Found by** a tester, a model. It is a regression of [the fix for a survivor's budget](../ownership/survivor-exceeds-budget.md).

**How it showed.** Four of five replicas with 64 MB were killed. The survivor made 27 trims in 222 s, about 1 MB/s of puts, also while it took over no key. Of 60 jobs, 18 did not run.

**Cause.** The listing after a trim tested the recovery's admission again, and counted its heap twice. That closed the recovery, and its replacement knew nothing of the trim.

**Fix.** Only the first listing tests admission. The same case then had 7 trims, and none after the takeovers had ended.

**Cost.** The accidental close let another log start. In one run each, 42 of the 60 jobs ran before the fix, and 24 after it.

**Not covered.** The jobs in a log that waits for memory: [a later fix](../ledger/waiting-logs-run-no-jobs.md).

**Test.** `SurvivorMemoryTest.doesNotTrimAnUnchangedLogAgain`, which failed without the fix.
