# A replica that was cut off dropped a late payment

Found by the billing tester, a model. A `paid` for a settled collection reached a replica that was cut off for 100 s, and the invoice
stayed `open`.

The dispatcher gave up after 20 resubmissions. It now resubmits until the answer is saved or rejected, and a drain waits for it as for an
attempt. Equal answers to one entry share one resubmission, which bounds the memory. If the replica stops first, the invoice still
[shows the id as unanswered](../ledger/settled-collection-gets-new-id.md).

Cost: one request every 3 s for each unsaved answer, and a drain of such a replica can take its whole timeout.

Test: `OutboxExecutionTest.resubmitsLateAnswerUntilItIsSaved`.
