# A flood of batches with several organizations delayed all other requests

Left open by [the fix for batches](flood-of-batches.md), and reproduced on real processes by a developer, a model.

**Symptom and cause.** The answer to such a batch was not paced, so that one organization's backlog could not delay it. On thousands of connections, these batches queued every request in the kernel.

**Fix.** They share one queue of the `AnswerPacer`, which no organization's answers use. Each has the weight 1, so an answer waits only if over 256 of them end in one turn of the event loop.

A one-core replica with 512 MB got batches of two organizations on 12,000 connections. Three runs of 9 s each, in turn, on a busy machine:

| | Before | After |
| --- | --- | --- |
| Median write of another organization, ms | 600, 480, 1,280 | 50, 40, 60 |
| Its slowest write, ms | 1,010, 940, 2,090 | 190, 280, 250 |
| Thousand saved events | 237, 238, 141 | 240, 213, 167 |
| The same with 16 connections, and 1,000 events of 200 organizations in a batch | 323, 568, 541 | 393, 533, 573 |

**Rejected, on paper.** A weight by the number of events would pace the large batches of ordinary producers. A queue for each set of organizations would miss a flood whose sets vary.

**Not covered.** Another caller's batch of several organizations waits behind the flood, now in the pacer. Telling them apart needs a queue for each caller.

**Test.** `EventFloodTest.answersOtherOrganizationBeforeBacklogOfMixedBatches`.
