# An import replaced a key whose head was deleted

Found by a tester of the tools, a model.

**Symptom.** A head was deleted from outside while its holder ran. The manual's remedy, an import of the last export, exited with 0, and 8 saved
writes were lost.

**Cause.** `KeyImport` took an absent head for a new key. The new head had a higher round, so the log's records no longer counted, and a
running holder went on saving writes in the old round.

**Fix.** Before it creates a head, an import reads every member's log, with its stream, and refuses a key that one lists. It waits for a log that
the store does not serve, and refuses while one is damaged. An absent root counts as empty, since a joiner stores its member object first. The remedy is
now a restore into a new location, from a new export of the other keys.

**Rejected.** Applying the log's records to the export: a checkpoint since the export leaves a gap, and nothing proves that the file has this key's history.
One search for each run of `import`: it misses a head that is deleted meanwhile. `ListingSearch`: it skips slow and damaged logs, which suits only reads.

**Cost.** Each batch of new keys waits for one LIST and one read of each log. In one run each by the restore tester, a model, 50,000 organizations took 37 s beside 8 replicas, and 104 s
with the commit stream, against 25 s before. A log that is damaged or not served blocks the import of all new keys, and the error names it. A key with a lost head can
no longer be replaced in place. The writes that an earlier import has replaced are gone, and must be resent.

**Test.** `DeletedHeadImportTest`, with open and sealed logs, with and without the commit stream. `recoversAllWritesInNewLocation` checks the manual, and
also passes on the earlier code.

**Later.** The [creation marker](../../../decisions/ownership/creation-marker.md) replaces this search in every bucket whose keys all have one. In the others, an import now uses `ListingSearch` and refuses a key if it skips a log.
