# A log with over 32,768 unavailable keys got no early trim

**Found by** a tester, a model, as a lead without a case.

**How it showed.** A replica with 120,000 organizations was killed, and one with 128 MB started, which fits half of them. The log was trimmed after more than 120 s. Erasures wait for that trim.

**Cause.** An unacknowledged offer counted toward the limit of 32,768 until it was overdue, after 69 s. A trim waits until every key has been offered, since only that shows which keys other logs list.

**Fix.** An inherited log, or one with an overdue offer or a waiting erasure, is *stalled* once all its outstanding offers were repeated and no key was acquired for 5 s. Its offers then do not count, and it is trimmed when all keys have been offered.
The same case was trimmed after 55 s, about 20 s after the survivor was full.

**Cost.** A stalled log offers a further 32,768 keys every 3 s. Its trim copies all remaining keys, and now does so earlier. No change of format or protocol.

**Test.** `SurvivorMemoryTest.trimsAnInheritedLogWhoseUnavailableKeysExceedTheOutstandingOffers`, which failed without the fix.
