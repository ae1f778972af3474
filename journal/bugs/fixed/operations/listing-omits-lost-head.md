# Listings omit an organization whose head is deleted

**Found by** the tools tester, a model. `orgs`, `jobs` and `resume --all` exited with 0 and never named it, while `fsck` and `export` report it.

**Cause.** A listing reads the names under `heads/`, one page at a time. Only the logs still show the key.

**Fix.** Each command, and `Pauses.forEachPage`, ends with the search of `export`. A command that has only a URL gets it from `GET /v1/lost-heads`, and warns if an earlier release lacks that path.

**Rejected on paper.** A search in every page would read each index of the fleet again and again. A search in the last page lists all heads, which with a million organizations outlasts the timeouts of existing callers.
So the three HTTP listings themselves still omit such an organization.

**Cost.** One more listing of the heads and one read of each log's index for each command, and 30 s for each log that the store does not serve.

**Test.** `DeletedHeadExportTest.listingReportsOrganization`; `httpListingNamesOrganization` is an expected failure.
