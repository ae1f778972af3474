# `migrate` ended the scan for creation markers too early

**Found by** a tester, a model, who created 20 keys a second during `migrate`. It was a fault of the [creation marker](../../../decisions/ownership/creation-marker.md).

**How it showed.** 81 keys had no marker afterwards. When the head of one was deleted, `get` returned an empty organization, and `export` omitted it and exited with 0.

**Cause.** `migrate` ran the scan directly after the rise. The replica learned of level 3 six seconds later, and until then created keys without markers. The finished scan had turned off the search of the logs.

**Fix.** `migrate` no longer runs the scan. A replica does so 30 s after it has learned of the level, and the logs are searched until then.

**Rejected.** The same delay in `migrate` would add 30 s to the command for work that a replica then does anyway.

**Test.** `CreationMarkerTest.reportsDeletedHeadOfKeyThatIsCreatedRightAfterMigrate`.
