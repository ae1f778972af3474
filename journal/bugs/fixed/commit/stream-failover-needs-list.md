# With the commit stream, a failover stopped while LISTs failed

**Found by** a core tester, a model. With 503 for every LIST, 15 of 60 organizations were unwritable 40 s after the stream writer's kill. With LISTs of 4 s, the failover took 8.3 s.

**Cause.** [The detection of deleted segments](../../open/deleted-segment.md) put a listing, which retries for ever, before each read and fence of the slots.

**Fix.** A replica's fence, and a takeover's read, continue after 1 s without that listing. Rules 16 and 17 do not need it. A gap that the scan finds still waits for a listing, and so do store readers, `fsck`, `export` and `import`.
Both cases now take 2.3 s, and 0.4 s with healthy LISTs.

**Cost.** If a whole window of 16 segments was deleted from outside, and the listing also times out, the seal drops the later batches, as 0ae465f does.

**Tests.** `StreamScenarioTest.failsOverWhileListingsFailOrAreSlow` and `keepsLogOpenAfterShortGapWhileListingsFail`.

## Without that cost

8a201b3f removed the cost by waiting for the listing again, and inverted the test. Both tests now pass: after 1 s the scan reads the stream's reservations, from the root's block until two in a row are absent, and then every slot of those blocks.
A writer keeps a block's reservation while it keeps a segment there, so they are consecutive. If the first is absent, as after a lifecycle rule has deleted the oldest objects, the scan waits for the listing.

**Remaining.** A seal drops batches only if LISTs fail, and two consecutive reservations in the middle of a stream were deleted from outside together with a window of segments. A zonal stream still needs the listings of two buckets.

**Tests.** Also `keepsLogOpenAfterGapOfSeveralBlocksWhileListingsFail` and `sealsWithoutReservationsOnlyAfterListing`.
