# An import timed out while it stored pages

**Found by** the limits tester, a model.

**How it showed.** The import of one organization with 10 million ids reported a store timeout, although every request succeeded.

**Cause.** Nothing restarted the timeout between the read of the key and the put of its head.

**Fix.** Each page of the key that is read or stored restarts it, also in merges.

**Cost.** None.

**Test.** `StoreFaultTest.importsForLongerThanTheTimeoutWhilePagesAreStored`.
