# A large change record exceeded a small heap

Found by a developer, a model, on real processes.

**Symptom.** A replica with `-Xmx128m`, a quarter of the smallest heap that the manual recommends, exited with an `OutOfMemoryError`. It had organizations of 1,000 values of 30 KB, and got transactions with conditions on all of them, which overwrote one value of 3 or 4 MB.

**Cause.** A record has the input, the new value and the earlier one. It was built in one array, compressed into a second, and framed in a third. The budget counted two of them, and only after the first existed.
G1 does not move such arrays. In three heap dumps, the allocation of the frame had failed. One had under 90 MB of live objects in 128 MB, with arrays of 4 and 12 MB spread over the heap.

**A first fix** cut the allocations for a record of 12 MB from 66 to 36 MB. The exits became rarer.

**Fix.** The record shares the arrays of its input and values, which are counted already. It is counted before it is compressed, as a stream, into pieces of 128 KB, and the frame shares those.
So it allocates its compressed size once, in no large array. The stored format is the same: only the order of the fields differs, and the zstd frame lacks its optional content size.

| Build | Exits in runs of 60 to 100 s, with heaps of 96 to 128 MB and values of 2 to 5 MB |
| --- | --- |
| 5693a55b | 3 of 13 |
| With the fix | 0 of 8 |

So few runs prove little by themselves. The allocation that failed in all three no longer exists.

**Rejected.** Reserving the record's size at the admission would leave the fragmentation, and [refuse more requests for their own pages](../../open/own-pages-refuse-write.md).

**Tests.** `LargeRecordEncodingTest.allocatesOnlyCompressedBytes`, `allocatesNoLargeArray`, `decodesLikeSmallRecord`
