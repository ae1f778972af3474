# The restore of an export refunded or dropped completed transfers

Found by an independent tester, a model.

**Symptom.** Following the documented steps, a credit reached an erased or not yet created receiver and was refunded, and the transfer of an organization that was erased later was skipped.

**Cause.** The procedure treated each write as one of a single key. It could not keep the original order, because the restore's pause held all credits until the jobs resumed.

**Fix.** `resume --only-messages` ends that pause for messages alone, and the procedure keeps the order across organizations. It needs feature level 4.

Delivering messages from the start would need no flag, but an export can have a pending transfer without its receiver's new entry, which would then be refunded. Retrying such a rejection would credit transfers that the source had refunded.

**Tests.** `TransferExportTest.repeatsTransfersAndErasuresInTheirOrderWhileJobsStayPaused`, and `tools/repro/restore_repeats_transfers.py` on real processes.
