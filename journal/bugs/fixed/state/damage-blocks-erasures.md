# One damaged object blocked the erasures of other keys

**Symptom.** After a bit flip in a history file, every erasure of that partition stayed pending. After one in the index of a sealed log's run, the closed time stopped, and all erasures of the cluster stayed pending.

**Cause.** The eraser read a file as a whole, and failed. A sealed log was archived only after all its indexes were read, and an erasure waited for every sealed log to be trimmed or retired, which a damaged one never is.

**Fix.** An erasure rewrites the intact blocks of a damaged file, deletes the file, and stores the lost range in the manifest. Reads of that range fail, and merges go on.
A sealed log with damaged runs is archived from its root, if the intact parts show that each of those writes was saved. An erasure skips a sealed log that has no record of its key, and searches the bytes of a damaged run for the key's name.
Nothing of such a log is deleted, so it can still be repaired.

**Still blocked.** The erasures of the keys that the damaged log has; and [all erasures after damage to a root](../../open/stalled-log-blocks-erasures.md). Going on would hide lost writes from the feed and from a standby's cut.

**Tests.** `ArchiveScenarioTest.erasesKeyInDamagedFileAndKeepsItsIntactBlocks` and `erasesOnlyTheKeysThatASealedLogWithADamagedRunLacks`.
