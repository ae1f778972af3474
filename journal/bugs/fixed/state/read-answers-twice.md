# A read of a key's history answered twice

- **Found by** simulator seed 7800265, in which the checker then ran two reads of one partition and reported a repeated record.
- **Cause.** A read prefetches ranges beyond its page. If a merge or the retention had deleted such a file, its failure arrived after the result, and started a second attempt with the same callback.
- **Fix.** `KeyRead` ends its task with its last result.
- **Test.** `ArchiveScenarioTest.answersOnceIfPrefetchFailsAfterTheResult`.
