# Sealed logs and engines' mailboxes took memory before any reservation

**Found by** independent reviewers, all models, by reading.

**How it showed.** Only in the tests below; no real process was seen to exit.

**Cause.** `SealedLogArchiver` decompressed every sealed log at once, and kept the records while `changes/` failed. Takeovers read the indexes of up to eight logs at once, and counted them afterwards. The requests of Java clients waited in a secondary engine's mailbox without a bound.

**Fix.** An archival sums its blocks' lengths, waits for that memory, and keeps only the compressed object during the upload. A log whose recovery has no room is read again later, so that its root is not retained meanwhile; that path has no test of its own. Indexes above 256 KB wait for a reservation, and the cache evicts after such a load. A request reserves its size in the engine's budget until the engine takes it, or is refused with `overloaded`. What a command allocates is still not reserved.

**Tests.** `SealedLogArchiverTest`, `LogReaderCacheTest` and `SeveralEnginesScenarioTest.refusesRequestsThatExceedTheMemoryOfStalledSecondaryEngine`; all failed without the fix.
