# A flood of one organization's reads delayed all others

Left open by [the fix for batches](flood-of-batches.md), and reproduced on real processes by a developer, a model.

**Symptom and cause.** Only the answers to events were paced, so reads on thousands of connections queued every request in the kernel.

**Fix.** Every answer of a handler with an organization in its path passes the `AnswerPacer`. One that waits reserves its bytes, and contention sends all waiting answers.
A refusal before the handler is not paced, since a caller without a token could otherwise delay an organization's answers.

A one-core replica with 512 MB got reads of one organization on 12,000 connections. Three runs each, in turn:

| | Before | After |
| --- | --- | --- |
| Median write of another organization, ms | 804, 1,484, 750 | 64, 74, 69 |
| Its slowest write, ms | 1,594, 1,658, 1,357 | 160, 174, 178 |
| Thousand answered reads in 9 s | 150, 132, 137 | 144, 132, 162 |

**Test.** `EventFloodTest.answersOtherOrganizationBeforeBacklogOfReads`, which was an expected failure.
