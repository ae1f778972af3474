# An export on a slow link reported healthy organizations as unreadable

**Found by** the tools tester, a model. At 50 Mbit/s with default flags, about 250 of 300 organizations of 2 MB timed out, also with `--resume`. 0ae465f failed at 10 Mbit/s, the only rate at which it ran.

**Cause.** 256 scans shared the link with hundreds of requests at once, many of which timed out and were repeated. A scan's timeout also ran while it only waited for the others.

**Fix.** `PacedStore` queues the page transfers of store readers, writers and `fsck`. Its limit starts at 16, grows with each fast response, and halves when responses take 1 s longer than the fastest.
While pages are being transferred, an operation's timeout excludes its waits in that queue and for page memory.

The tester's export then had all 300 organizations, after 203 s. It still transferred twice their size, probably because a load that waits for memory gives up its pages.

**Failed attempt.** One limit for all requests, starting at 512, worked on the real link. In the simulator every transfer timed out, so no slow response ever lowered it.
Lowering it at timeouts was rejected, since a few unanswered objects would then stall all others.
At first any slow response halved it. A tester of the fix, a model, delayed half of the responses by 1.2 s, and an export took about 200 s instead of 15 to 41.
A slow transfer now counts only if no later one of a similar size was fast.

**Cost.** A tool takes five round trips to reach its full concurrency. On a slow link, a failing organization is reported later, by three times the queue's delay.

**Head reads.** A reviewer, a model, ran a size that had been dropped from the test: 256 keys whose heads have 10 KB, at 4 Mbit/s. Head reads are not paced, so they and the first pages time out.
Each of those failures raises the limit, and no page arrives. With real processes, a heap of 4 GB and a queue of 1,000 packets, 2 of 5 exports stopped after about 95 s; 0ae465f stopped too.
With 512 MB, exports completed with and without `--concurrency 8`. Heads alone can cause it: 1 of 6 exports of 1,000 such heads without pages failed.

`HeadReadLimiter` has no limit until a head takes 1 s longer than the fastest, with over 32 in flight and no later one fast. It then allows 32, and grows as the page limit does, until no head is being read.
After that signal, failed pages no longer raise their limit, and the first page is compared with the fastest head. Only ignoring failed pages while heads were slow, the first attempt, still failed 256 of 256 simulated scans.

With the limiter no simulated scan fails. On real processes, 5 of 5 exports of the 1,000 heads completed and transferred 11 to 13 MB, against 12 to 16 MB in the passing runs without it.
Two exports of the reviewer's keys had no timeout when they were stopped after 600 s. Three without the limiter had none in 130 s either, so only the simulator shows that case reliably.

On `s3-standard`, 10,000 small organizations take 4.8, 5.0 and 5.3 s to export, against 5.0, 4.9 and 5.0 s. A latency spike also triggers the limit, for a replica's store reads too; it then takes about nine round trips to reach 256.

**Test.** `SlowLinkTransferTest`.

**Cost of `HeadReadLimiter`.** With 95% to 99% of the GETs delayed by 1.2 s, a tester of the fix, a model, measured 57 to 65 s for an export, against 28 to 29 s before.

**Superseded.** Heads and pages now share [one limit](../../../decisions/store/store-stack.md).
