# One stalled receiver delayed all other transfers by 30 s

- **Found by** a tester, a model: the store did not answer for the head of one organization, to which 2,000 others transferred.
- **Cause.** `DeliveryPermits` bounds each sender, but no receiver, and each attempt kept one of 256 permits for 5 s.
- **Fix.** `ReceiverPermits` [bounds each receiver](../../../decisions/state/message-window.md#permits), and the messages to an unresponsive one are postponed without a permit.
- **Test.** `MessageBacklogScenarioTest.deliversMessageWhileAnotherReceiverIsStalled` and `deliversMessageBehindItsSendersBacklogForStalledReceivers`.
