# `orgledger jobs` filled the heap of an embedding application

**Found by** an independent tester, a model.

**How it showed.** One key had 100 timers with inputs of 1.5 MB. The listing was quarantined, or with `-XX:+ExitOnOutOfMemoryError` ended two of three processes.

**Cause.** `PendingWork` bounded a page by its count, and copied each input twice: in parsing, and for the public `Timer`. The read limit saw only pinned pages.

**Fix.** The listing reads two records at a time, copies no payload, and ends a page at 4 MB of stored records. That costs up to 50 serial loads for a page of large, cold timers. Listed records alias their pages. What one `scan`, `listTimers` or `listOutboxEntries` of an application copies must fit the read limit, also if the values are cached.

**Tests.** `HeapAccountingTest.listsPendingTimersWhoseInputsExceedTheReadLimit` and `rejectsAListingThatCopiesMoreThanTheReadLimitFromPagesAndLoggedWrites`; both failed without the fix.
