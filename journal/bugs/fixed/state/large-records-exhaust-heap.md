# Reads and copies of large change records exhausted the heap

**Found by** three independent testers, all models.

**How it showed.** Three readers of a feed of 8 MB values, or eight listings of one organization's events, ended a replica with 512 MB. With a backlog of 96 values of 6 MB, `replicate` and `promote` exited at every restart, after the primary was fenced.

**Cause.** A reference had no size and counted as 1 MiB. Each of a page's 16 partitions could exceed the page by one record, a replicator copied 64 records at once, and nothing reserved them. The replicator's `SectionCache` also loaded any number of whole interval objects, which its substrings then retained.

**Fix.** A reference has its record's length. For those of 0.3.0, a read of the object's first 16 bytes finds it, which costs one more GET. A feed page applies one limit before it resolves references, so it has one record above that limit at most. `LargeRecords` reserves before each GET, in the replica's budget or in one of the replicator. `SectionCache` bounds its running requests, and returns copies; that part has no test of its own.

**Tests.** `ArchiveMemoryTest`: the feeds and scans of large records ended with `OutOfMemoryError` on 0.3.0, and `copiesFewLargeRecordsToInboxAtATime` saw 32 copies at once.
