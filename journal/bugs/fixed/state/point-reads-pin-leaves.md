# A transaction within all limits got a saved `limit_exceeded`

Found by the core tester, a model.

**Symptom.** With a cold cache, two transactions got a saved 422, and 200 under a new key. One replaced 1,000 scattered values
of a full organization by smaller ones, with a 256 MB heap. The other had 1,000 conditions and 1,000 adds, with a 512 MB heap.

**Cause.** Each lookup that missed pinned its 64 KiB leaf until the request ended, and the read limit counts pins. The size check
near the key's limit looks up every written name.

**Fix.** Once a request pins over 128 pages, it retains the results of its point reads (`LeafLookups`), and unpins their leaves
before its next load. It retains absence, values up to 2 KiB, references to value pages and, for the size check, sizes. A result
is keyed by its immutable leaf, and the buffer is read first, so writes and checkpoints between runs need no invalidation.
Direct store readers keep their pins, since a checkpoint may delete their pages. Stopping the size check early would have fixed
only the first transaction.

**Cost.** Such a request holds up to 4 MiB of results outside the memory budget, and may load a leaf again for a further name.
Beyond 4 MiB (about 17,000 short names), and for a read of a value of 2 to 32 KiB, a leaf still counts whole. So 1,000 conditions
on scattered values of that size can still exceed the limit of a 256 MB heap.

**Test.** `ScatteredLookupTest`
