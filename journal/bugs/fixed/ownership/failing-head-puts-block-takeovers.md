# Failing head puts of four keys blocked every large takeover

**Found by** the tester of the memory fixes, a model.

**How it showed.** Head puts of 4 keys with 9 MB of records got 500, and their holder was killed. 20 healthy keys with 100 KB of records each had no owner, while `/readyz` was 200.

**Cause.** A takeover kept its reservation while it retried the put, and all takeovers above 64 KB wait in that account.

**Fix.** Such a takeover abandons a failing put, frees its memory, and starts again from the store. For 5 s after a failure it yields to other large takeovers. An abandoned put may still land; safety rule 4 and `model/fencing.pml` already covered the safety of that, and [the takeover continues](abandoned-head-put-leaves-no-owner.md) until the outcome is known.

**Cost.** Each retry reads the head and records again, and holds its memory until its put has failed. A put that lands late costs one round. No change of format or protocol.

**Test.** `HeapAccountingTest.takesOverAHealthyKeyWhileTheHeadPutsOfLargeKeysFail`.
