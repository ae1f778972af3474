# After an accepted zonal loss, later transfers were never credited

Found by an independent tester, a model. Four credited transfers stayed `pending` with `message_conflict`, and of 1,100 later ones only 1,020 were credited.

The seal dropped the sender's completions, after a later attempt had made the receiver drop those receipts. The receiver refused each retry, so the sender's first pending sequence never advanced.

The attempt of a message now waits for a root with the sender's earlier writes (rule 64). A transfer therefore also cannot lose its debit. A final answer to such a retry was rejected without a build: the receiver no longer knows whether it applied or refunded that message.

Cost, only on a zonal stream: a credit comes up to 50 ms and a regional put later, and a replica that sends messages puts up to 20 more roots a second. The fix does not release a transfer that an earlier loss has left pending.

Tests: `ZonalMessageScenarioTest`, and `MUTANT_MESSAGE_BEFORE_ROOT` in `loss.pml`.
