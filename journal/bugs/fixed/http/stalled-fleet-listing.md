# A fleet listing had no end while reads timed out

**Found by** a tester, a model, and reproduced on real processes by a developer, a model.

**Symptom.** While all gets of heads timed out, `GET /v1/orgs` had no answer after 130 s. A listing that had got 503 at its `timeout_ms` kept its 4 MB
for as long, and a replica allows only 6 to 12 listings. At the end of a drain, the connection closed without an answer.

**Cause.** A scan waited for all its reads. The store reader runs 16 at a time, each with a timeout of 30 s, and stops only after the HTTP server.

**Fix.** A page ends when no read has ended for 10 s. Its pending organizations count as unreadable, and its cursor precedes the first one that was not started.
The end of a drain answers 503. Every answer cancels the scan's reads, since the next page's LIST would queue behind them.

A timeout for the whole page was not built: it would fail a healthy scan of 20,000 organizations, and no retry would get past the unreadable ones.

**Cost.** Without `timeout_ms`, an organization whose read takes 10 to 33 s can be listed as unreadable. If all reads stall, a page has 8 organizations.

**Tests.** `StalledListingTest`, `FleetScanTest.listsEachOrganizationOnceWhenStallsEndPages` and `StoreFaultTest.releasesSlotsOfCancelledReads`.
