# Merges of compressible change records exhausted the heap

**Found by** an independent tester, a model.

**How it showed.** After two minutes of failed puts under `history/`, with events of 64 and 128 KB, every replica that started exited within 12 s. Without any fault, eight readers of the feed ended a replica at about 300 interval objects.

**Cause.** A step was bounded by its stored size, and `ChangeMerge` kept one decompressed block of up to 192 KB for each of up to 2,048 sections. An update reserved a fixed 24 MB, and a read nothing. A section was also read whole, whatever its size, and an ingest kept all its output.

**Fix.** The sources of a merge share a fixed size of open records, sections are read in ranges, an ingest uploads each 8 MB, and every step reserves what it will load. [The decision](../../../decisions/state/history-memory.md) has the alternatives and the cost.

**Tests.** `ArchiveMemoryTest`: the ingest and the feed of compressible sections ended with `OutOfMemoryError` on 0.3.0, and `readsLargeSectionsInRanges` failed.
