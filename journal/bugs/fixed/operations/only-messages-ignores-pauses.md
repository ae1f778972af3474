# `resume --only-messages` released the wrong transfers

Found by an independent tester, a model.

**Symptom.** In the documented restore of an export, the transfer of a sender that was paused on purpose was refunded, and so was that of a sender that the export lacks. If such a sender was paused, its transfer stayed pending.

**Cause.** The command applied only to the pause of an import, and a later `pause` did not reverse it. The procedure neither excepted deliberate pauses, nor paused new senders.

**Fix.** In a restored cluster it applies to any pause, and `pause` stops messages again. The procedure has `--except`, as in its final `resume`, and pauses the senders that the export lacks.
Both need the operator: a pause does not record its purpose, and a new key cannot know that writes are being repeated. Without those steps, the transfers are still refunded.

**Tests.** `TransferExportTest.pauseStopsMessagesUntilTheyAreResumedAlsoForANewSender`, and `tools/repro/restore_repeats_transfers.py`, which follows the documented order.
