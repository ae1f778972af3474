# A long listing failed a past read as unanswered

**Found by** seed 113008720, at fbc577c2.

**Symptom.** Without any fault, a read of the past failed with "the store gave no usable answer for 30000 ms".

**Cause.** The seed lists two names a page, and had over 3,000 interval objects. The store answered 1,600 pages, but only a visited record restarted the read's timeout.

**Fix.** Each further page of a listing restarts it. A read polls the archive at most 30 times, so it still ends.

**Test.** `PastReadScenarioTest.listingOfManyPagesOutlastsTimeoutOfRead`.
