# Listings omit an organization whose head is deleted (open)

**Found by** the tools tester, a model. `orgs`, `jobs` and `resume --all` exited with 0 and never named it, while `fsck` and `export` report it.

**Cause.** A listing reads the names under `heads/`, one page at a time. Only the logs still show the key.

**Not fixed.** `export` compares all heads with the indexes of all logs once. A page of a listing has no such state, so each would have to read every index of the fleet.
No attempt was built.

**Test.** `DeletedHeadExportTest.listingNamesOrganization`, an expected failure.
