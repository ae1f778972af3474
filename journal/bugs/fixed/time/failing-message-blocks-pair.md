# One failing refund stopped the transfers to its receiver after 1,023

- **Found by** a tester, a model, who replaced the source entry of a pending transfer by a string.
- **Symptom.** Of 1,200 later transfers, all were debited and 1,023 credited. A message whose command was unregistered did the same.
- **Cause.** The receiver dropped only the receipts below the first pending sequence.
- **Fix.** From feature level 4, it also drops those in the gaps between pending sequences, which an attempt [lists](../../../decisions/state/message-window.md).
- **Remains.** About 1,000 failing messages of one pair fill its window (`deliversLaterMessageWhileAllCompletionsOfWindowFail`), and nothing discards such a message.
  The receiver could store a rejection after a day of failures. That was not built, because an application whose command never rejects has a completion that refunds nothing. A discard needs a new command.
- **Test.** `MessageBacklogScenarioTest.deliversLaterMessagesWhile*`.
