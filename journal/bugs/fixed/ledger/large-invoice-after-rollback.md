# 0ae465f cannot change an invoice with many unpriced meters

A tester's lead, reproduced by a developer; each, a model.

**Symptom.** With 9,000 unpriced meters of 120 bytes, `pay`, `collect` and `void` got 422 `limit_exceeded` after a rollback. Reads worked, and a collection that had begun earlier ended as `paid`. All three worked after the next upgrade.

**Cause.** Those commands of 0ae465f return the whole [stored invoice](unpriced-meters-block-invoices.md), and a result has at most 1 MiB.

**Resolution.** 0ae465f [can no longer be a member](../../../decisions/operations/feature-level.md), and the test is deleted. The invoice is stored as before. Truncating the stored list breaks the promise that it is complete. A separate entry for it changes the stored format and every reader of invoices.
