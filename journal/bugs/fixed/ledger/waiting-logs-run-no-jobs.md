# A full survivor ran no job of the logs that waited for memory

**Found by** a tester, a model. It was a cost of [the fix for a survivor's budget](../ownership/survivor-exceeds-budget.md).

**How it showed.** All replicas but one were killed, with 64 MB and names of 255 bytes, at 66% of the key limit. One run each:

| Replicas | Jobs that ran before | After |
| --- | --- | --- |
| 5 | 24 of 60 | All |
| 7 | 417 of 1,500, which were due 2 s after the kill | All within 20 s |

**Cause.** Only a running recovery knew the timers of its log, and one that never finishes kept the others from starting.

**Fix.** `DueKeyRecovery` scans the indexes of a waiting log, offers the keys that are due within 10 s with their records, and frees the indexes. It keeps the unacknowledged offers and the time of the next timer. One log is scanned at a time.

**A failed attempt.** The first version repeated its offers without records, as a recovery does. The survivor of seven replicas then exhausted its heap; in the simulator, its takeovers had loaded the indexes of the waiting logs.
Now each repeat is a scan, and a successor without memory for the records drops the offer.

**Cost.** Each scan reads a log's indexes: once for a log without timers, about every 5 s while its timers are due, and every 3 to 60 s while an offer is not acknowledged.
`Offer` has the new field `resends_records`. An earlier release ignores it, and reads the log itself.

**Not covered.** Due keys still stop at 65% of the budget, as do those with requests. A successor reads the log itself for records above 512 KB, and after a failed read of a batch.

**Tests.** `SurvivorMemoryTest.firesTheTimersOfLogsThatWaitForMemory` and `firesMoreTimersOfWaitingLogsThanOneScanSelects`. Both failed without the scans, and the second also with the failed attempt.
