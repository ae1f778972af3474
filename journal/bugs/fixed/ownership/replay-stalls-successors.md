# The replay of many small changes stalled every successor

**Found by** the stress tester, a model.

**How it showed.** One key had about 2 million small logged changes, and its holder was killed. Each successor stalled and exited, up to 11 times in 75 s.

**Cause.** The takeover unpacked every change into a sorted map, at 200 bytes each, in one event. Encoding the head and the first checkpoint unpacked them all again. Store reads, `export` and `fsck` did the same.

**Fix.** `SnapshotReplay` sorts slices of 16,384 offsets and merges them into packed chunks, one slice in each event. The takeover serves from that state, and a checkpoint unpacks one batch at a time. The replays that stay in one event have bounded input: the load of an unloaded key, a prefetch, and the head of a planned offer.

With real processes, 0ae465f logged 1.4 million entries (25 MB) for one key and was killed. A 512 MB replica answered for it after 0.4 s, and had checkpointed it after 3.7 s. With twice as many, half of them in the head, those times were 1.0 and 9.0 s, and the exported items were equal before and after.

**Rejected.** Writing pages before the head put would keep heads small, but no key could be taken over while page puts fail. A replay on another thread would need the same heap.

**Cost.** No change of format or protocol. A head is read with a `Range` header, and one above 512 KB with a second GET. A prefetch keeps no records above 128 KB of entries. The first checkpoint writes at most 65,536 entries for each round trip.

**Test.** `HeapAccountingTest.replaysManySmallEntriesInBoundedEvents`: the largest event allocated 159 MB before, and under 48 MB after. It first varied from 54 to 109 MB with the JIT compiler, until a checkpoint stopped searching the leaf for every change. `LargeReplayTest` and `KeyStateModelTest` check the content.
