# A transfer number named two transfers

Found by three independent testers, all models. After a lossy promotion, or after the sender's erasure, a new transfer got an earlier one's number, whose caller then read the wrong outcome.

Only the invoice counter skipped a range after a loss, and survived an erasure.

Both counters now use `Transaction.skipLostValues`, and `LedgerCounters` keeps both. The deletion of the oldest of 100,000 transfers crosses the skipped range.

Cost: after a loss, transfer numbers exceed 10^12.

Tests: `LostWritesTest.repeatsNoTransferNumberAndNoChangeAfterLossyPromotion` and `keepsTransferNumberAcrossErasure`, and `TransferRetentionTest`.
