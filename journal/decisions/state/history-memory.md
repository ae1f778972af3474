# The memory of the history's reads and merges

## Problem

The history bounded its work by stored sizes and counts. A block can expand a thousandfold, and a reference stands for up to 20 MB, so
[merges](../../bugs/fixed/state/history-merges-exhaust-heap.md) and [large records](../../bugs/fixed/state/large-records-exhaust-heap.md) exhausted heaps.
The objects and feed cursors of 0.3.0 have no expanded sizes, and must stay readable.

## Options for merges

Only the last was built.

| Option | Verdict |
| --- | --- |
| Put expanded sizes in the names of interval objects | It changes the format, and does not help with existing backlogs |
| End a step at the expanded size that the frames state | A cursor fixes the end of its window, and every log has a section that spans a step's start, so some steps cannot end earlier |
| Merge in several passes | It needs temporary objects, or the heap that it should save |
| Let each source keep only its share of a block, and decompress the block again for the rest | Chosen: it bounds every merge, for any stored data, and changes no window |

The sources share 4 MB in a read, and 8 MB in maintenance, or [up to 48 MB](../../measurements/batch-cpu.md) with a large heap. A source keeps only matching records, and of a record above its share only the position.
Ties can therefore not be ordered by their bytes, so the merge compares a record with all that it has passed on at that position.

**Cost.** A block is decompressed once for each share: once with up to 100 sections, and up to 16 times with 2,048 sections of full blocks. By arithmetic, an ingest of 650 sections of 32 KB decompresses each three times. That was not timed.

## Reservations

A step waits for its stored ranges, open records and output, and then for its large records in another account. Nothing waits in the reverse order, and an empty account of a read always gets its
reservation, so reads cannot deadlock. That is why a feed page resolves its references only after all its partitions. A fixed reservation for each read was rejected: eight idle polls of the feed would evict the page cache.
Each of the two accounts of reads holds at most a quarter of the work limit, or one item, and ranks behind maintenance. Under pressure, reads therefore run one at a time.

## Failures

- Shipping and applying first shared one budget. A copy keeps its window's memory until the cut advances, so an oversized reservation blocked the shipping that it waited for. `PromotionScenarioTest` found it, and each now has its own budget.
- 0.3.0 passed the first version of the soak's `memory` mode, whose readers never met a page of only large values. With that phase its replicas exit at the first reads; one run of 150 s with the fix had no violation.

## Not covered

- A source needs one whole stored block. With hundreds of logs of incompressible 128 KB events, that excess is counted only once it is loaded.
- Each read and pass lists all interval objects, at some hundred bytes each, without a reservation.
- The reader's caches of pages, log indexes and past values have fixed limits, outside the budget.
