# After an accepted zonal loss, a credited transfer stayed pending

Found by `RecoverySimulation`, in two of 276 seeds. It was not tried on real processes.

**Symptom.** A transfer stayed `pending` with `message_conflict`.

**Cause.** The seal dropped the sender's record of the outcome. A later message had already told the receiver that this one was complete, so the receiver had deleted its receipt, and could not repeat the outcome.

**Fix.** On a zonal stream, a message's attempt waits for a root. That change was made at the same time for transfers that lost one side, and the test passes with it.

**Test.** `AcceptedLossRecoveryTest.completesTransferWhoseCompletionIsDropped`
