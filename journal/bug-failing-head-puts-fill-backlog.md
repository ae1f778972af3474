# Writes behind failing head puts blocked other keys' large writes

**Found by** a model, as the remainder of [the fix for failing checkpoints](bug-failing-checkpoints-stop-other-keys.md).

**How it showed.** The head puts of 60 organizations failed on a replica with 512 MB, and 14 of them saved a write of 3 MB. Their reservation stayed at 120 MB, and every write of 4 MB to another organization was refused.

**Cause.** A key is known to fail only after the write that starts its checkpoint, so such writes can fill the backlog. They cannot leave the heap, since runs are merged from memory, and they kept the reservation for three copies.

**Fix.** A write that waits only for a failing head put is in a run and in pages, so it releases the copy for those. The freed memory must not go to further failing keys.
Once such writes took an eighth of the limit, a write above 4 KB needs a successful head put of its key, from after the latest such failure and within 30 s. It starts a checkpoint, and waits for it.
The same case then reserved 80 MB, and saved each of those writes.

**Cost.** During the fault, a key with large writes has one more checkpoint every 30 s. A request with a small input and a large effect gets `overloaded` until that is saved.
These checkpoints share 48 slots: with 400 failing keys, healthy large writes were still refused in the first three of four probes, about 6 s apart. No change of format or protocol.

**Still open.** Small writes are not made to wait, so they can still fill the backlog, as in the expected failure `servesOtherKeysWhileSmallWritesAccumulateBehindFailingHeadPuts`. Nor is the heap of many small entries released.
Both need merges that read records from the store, which was not attempted.

**Tests.** `HeapAccountingTest.servesOtherKeysWhileTheHeadPutsOfManyFail`, which was an expected failure, and `admitsLargeWritesOnlyForHealthyHeadsWhileTheHeadPutsOfManyFail`, which failed with the release alone.
