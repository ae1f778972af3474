# The final check of release 0.4.0

The [check of the promises](promise-check-0.4.md) has its own file. After 06e63586, the product changed twice: dc1440b2 reverts a change of the feed, and 206b2647 fixes the seed below. No tester has tried 206b2647, and it has no model or mutant.

## The testers' scripts, at 06e63586

All 252 cases ran without their controls, on a busy 32-core machine, and with [the reviewed edits](../decisions/testing/review-of-changed-tests-0.4.md#edited-cases-of-the-testers-scripts). 238 passed at once, and O4 once its Maven artifacts were installed.

| The other cases | Result |
| --- | --- |
| F3, G11 | They starve one replica, and failed at a load average near 60. Each passed once on the quiet machine. In the failed run of F3, 22,217 of 138,079 events failed, and the totals were exact |
| H14, L1 (two), L3 (two) | They show known issues: a command that halts the JVM, a root that the store refuses, and exports of 0.1.0 |
| B13, B14, I4, U2 | They follow procedures of 0.3.0. Their replacements in `tools/repro` passed at f2113960 |
| Y15 | Its trigger no longer occurs, since no head saves a write |
| X1 | No result: its load stored about 1,600 of the 2,700 interval objects that it needs, also on the quiet machine. No replica exited |

D10 and D11 pass only because the manual states their limit. I10 passes with fewer senders than [its remaining limit](../bugs/fixed/state/receipts-block-erasure.md) needs.
At 5693a55b and a load average of 84, W23 had a correct invoice of 1,000 meters quarantined as a blocking command. It passed in two later runs, and the cause was not traced.

## Fresh simulator seeds

| Commit | Seeds | Failures, which [seeds-that-fail.md](../bugs/open/seeds-that-fail.md) explains |
| --- | --- | --- |
| 5693a55b | 20,000 from 704000000 | Three, all fixed |
| 06e63586 | 20,000 from 905000000 | 905016664, fixed by 206b2647 |

Other runs between those commits found three seeds that stay open. Each is a delay.

## The last changes of tests

Two commits were reverted, so four tests are expected failures again, or for the first time: [the listing of a refunded receiver](../bugs/open/refunded-receiver-is-listed.md), and [the feed before an erasure's marker](../bugs/open/feed-before-erasure-marker.md).
A tester that wrote none of them read the tests' changes from the last review up to dc1440b2. It found those four, and `ArchiveCheck`'s [repeated read](../bugs/fixed/testing/check-rejects-undecidable-start.md), to be the only looser ones.
