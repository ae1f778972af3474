# Unread answers held more than their earlier bound

**Found by** a review of the test history, by a model: the bound of `HttpMemoryTest` had risen from 90 to 111 MB.

**Symptom.** With the earlier bound, the test failed at 93 MB of unread answers.

**Cause.** Large HTTP buffers could hold half of the work limit, 105 MB of a 512 MB heap, for as long as their clients chose.

**Fix.** They hold at most 40% of it, unless there is only one.

**Cost.** A fifth fewer large answers are in flight before one gets 429.

**Test.** `HttpMemoryTest`, with 90 MB again.
