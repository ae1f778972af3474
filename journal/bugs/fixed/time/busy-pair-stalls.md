# After one crash, a busy pair's transfers were credited at one in 30 s

- **Found by** a tester, a model, on real processes.
- **Symptom.** 120 s after a kill of the sender's holder, 1,140 to 2,186 of 4,000 debited transfers were credited. A receiver that refused credits for 30 s did the same.
- **Cause.** Later messages filled the receiver's 1,024 receipts while earlier ones waited for their retry. The receiver then admitted only the sender's first pending message, and all others doubled their backoff.
- **Fix.** The sender attempts only the [window](../../../decisions/state/message-window.md) of each pair, and the receiver refuses nothing in it.
- **Test.** `MessageBacklogScenarioTest.deliversBacklogAfterReceiverHasRefusedCredits` and `deliversBacklogSoonAfterCrash`.
