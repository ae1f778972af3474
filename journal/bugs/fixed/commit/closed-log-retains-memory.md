# A closed log retained its states and reservations

**Found by** the history tester and the limits tester, both models.

**How it showed.** A fenced replica with 128 MB exited with an `OutOfMemoryError` after it had rejoined. One that had given up its keys kept 100 MB reserved, and refused to forward large writes.

**Cause.** Accounts were emptied, and gauges replaced, only when the next log opened. The timers that collect a closed log's runs reached all its states for 10 s.

**Fix.** Accounts and gauges end with the log's `Lifetime`. Those timers capture only the log's id, and closing the key table drops every state, whatever still refers to its key.

**Cost.** None.

**Test.** `HeapAccountingTest.releasesTheMemoryOfALogThatHasEnded`.
