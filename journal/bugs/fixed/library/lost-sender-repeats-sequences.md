# After an incomplete promotion, new transfers were debited and never credited

Found by an independent tester, a model. A sender that `promote --allow-incomplete` had named was imported again. Its next transfer was `completed` without a credit, and another stayed `pending`.

Its message sequence restarted at 1, and the receivers answered with the receipts of the lost state.

The sequence now skips a range after each loss, through `Transaction.skipLostValues` (rule 63). Pending messages keep their sequences.

Cost: one more entry in a sender after a loss.

Test: `LostWritesTest.continuesKeyThatPromotionLacks`.
