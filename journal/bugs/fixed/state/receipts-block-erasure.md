# A receiver with over 16 MiB of receipts could not be erased

Found by an independent tester, a model, on real processes of 0.3.0.

**Cause.** An erasure hides the whole tree, so it writes every receipt again, and those counted against the limit of a write.

**Fix, in part.** Up to 32 MiB of kept receipts do not count, which triples the limit. One write must stay below the 64 MiB that a store must accept, and needs a few times its size in heap.

| Design without a limit | Why it was not built |
| --- | --- |
| A clear that keeps one range of the tree | Every reader and merger of deltas, the change records, the standby and the checkpoint would need that range. The boundary pages and their ancestors have erased names, and must be rewritten |
| A bound on all receipts of a key | Senders that never return keep their receipts, so at the bound every other sender would be limited to one message at a time, for good |
| Senders release their receipts | One more message for each burst of transfers, and no help for stored data |

**Tests.** `ReceiptErasureTest`. `ReceiptLimitTest` has the expected failure above 48 MiB.
