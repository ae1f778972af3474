# A transaction with 1,000 conditions on values of 2 to 32 KiB got a saved 422

A lead from [an earlier fix](point-reads-pin-leaves.md), reproduced on real processes by a developer, a model.

**Symptom.** With a 256 MB heap and a cold cache, 1,000 conditions on scattered values of 3,000, 16,000 or 30,000 bytes got
`limit_exceeded` for reading over 50 MiB. They read 3 to 30 MB, and succeeded with 512 MB.

**Cause.** `LeafLookups` is outside the memory budget, so it retains only values up to 2 KiB. Each larger one pinned its 64 KiB leaf.

**Fix.** A request that would be rejected first replaces each such leaf by an excerpt with the entries that it has read (`LeafExcerpts`).
An excerpt is a pinned page with a reservation of its own. After a wait for memory it is rebuilt from its leaf, so the request still
makes progress. Requests below the limit keep their leaves, which they share with others. Raising the limits of `LeafLookups`
would have let each concurrent request hold 32 MiB outside the budget.

**Cost.** A request whose values exceed the limit can load more leaves before its rejection. With 18 such transactions at once on a 256 MB
heap, all 36 got the right answer within 14 s, including retries. Another organization's slowest write took 0.24 s.
With 128 MB, eight at once took 20 to 36 s, and on busy cores none ended within 41 s.

**Not changed.** The documented limit on the values themselves: 1,000 conditions on values of 120 KB get 422 with that heap.

**Test.** `LeafExcerptsTest`
