# A second sealed log delayed an erasure beyond 2 minutes

**Found by** a tester of earlier fixes, a model.

**Symptom.** Two replicas each had a key whose head was deleted, and were stopped 45 s apart. The holder of an erased key was stopped after them. The erasure took 135 s, in three of five runs.

**Cause.** The next holder lists the logs again, and so also waited for the second log. Each recoverer that had observed a seal waited 70 s before its [trim](restart-postpones-trim.md), whether or not an erasure needed it.

**Fix.** From 4 s on, a waiting erasure names its logs to the other members, in `awaited_log_ids`. The recoverer of such a log trims it once no key has been acquired for 5 s. A trim is safe at any time.
0ae465f ignores the field, and no log is trimmed while it runs.

**Rejected on paper.** Trimming at every stall would add copies to each overloaded recovery, although few have an erasure.

**Cost.** One message to each member every 6 s while an erasure waits. A recovery that stalls meanwhile copies its remaining records.

**Test.** `DeletedHeadScenarioTest.completesErasureWhileSecondLogIsSealedWithDeletedHead`.

A new script for that case did not reach 135 s: its one run took 59 s without the fix. With it, two runs took 11 s and 20 s; the second stopped the other replicas at once.
