# A partitioned export of changes repeated invoices at version 0

**Found by** an independent tester, a model, on real processes.

**How it showed.** Four partitions wrote 68 invoices for 40 organizations. The extra lines were in another file than the organization's changes, and so than its later erasure.

**Cause.** The export listed the keys of the listing's partition, and compared them with the changes of the feed's partition. [Those differ](../../open/feed-partitions-differ.md).

**Fix.** It lists all keys, and takes those of the feed's partition.

**Cost.** Each partition lists all names: 2,000 LISTs for 2 million organizations.

**Test.** `HistoryCommandsTest.partitionedExportsRepeatNoRecordedInvoice`
