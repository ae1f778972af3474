# A flood of one organization's batches delayed all others

Left open by [the fix for single events](flood-queues-in-kernel.md), and reproduced on real processes by a developer, a model.

**Symptom and cause.** Only the answers to single events were paced, so batches on thousands of connections queued every request in the kernel.

**Fix.** The last part of the answer to a batch of one organization is paced too. It counts as one answer, plus one for each 8 events.
Its memory was already reserved, and contention sends all waiting answers.

These are another organization's writes on a one-core replica with 512 MB, from the flood's fourth second. Each has two runs of 9 s.

| Flood | Median before; after | Slowest before; after | Saved events before; after |
| --- | --- | --- | --- |
| 12,000 connections, 2 events | 1.05, 1.04; 0.11, 0.12 s | 1.43, 1.25; 0.23, 0.20 s | 156,000, 167,000; 151,000, 133,000 |
| 2,000 connections, 100 events | 1.20, 1.49; 0.16, 0.15 s | 1.70, 1.83; 2.49, 1.80 s | 330,000, 306,000; 274,000, 284,000 |

**Failed attempt.** With a weight of 1 for each batch, the second flood's median was 0.26 s, against 0.12 s in the same series.

**Cost.** Those floods save about 12% fewer events. With 16 connections and 1,000 events, 6 s saved 200,000 and 192,000 before, and 194,000 and 178,000 after.

**Not covered.** The slowest write in the second flood did not improve. Probably memory contention suspends the pacing; that was not traced.
[Batches of several organizations](flood-of-mixed-batches.md) and [the other routes](flood-of-reads.md) were paced later.

**Tests.** `EventFloodTest.answersOtherOrganizationBeforeBacklogOfBatches` and `AnswerPacerTest.countsAnswersByWeight`.

**A further cost.** In a flood of mixed batches, a tester of the fix, a model, saw 429 for 2.2% of another organization's requests, against 0.7% before (six runs each). The two builds differed in other commits too.
