# A change record of over 1 MB whose puts failed stopped all erasures (A28)

**Found by** a review of the code, by a model, and reproduced in the simulator.

**How it showed.** The store failed the puts of one large record and accepted all others. Every erasure stayed `pending`, and the feed and standbys stopped, for as long as that lasted.

**Cause.** The write is applied and has its time, so its log can close no later time. The record is too large to be logged whole, and the state before the write no longer exists.

**Fix.** The replica seals its log after 40 s of such failures. That discards the unsaved write as a crash does, and the archive gets the log's end marker.
Only the seconds in which the log stores its interval objects count, so an outage of the store seals nothing. Neither does a slow upload whose attempts do not fail.

| Other option | Why not |
| --- | --- |
| Log the record whole, as a smaller one is | Each root would carry up to 20 MB, and readers reserve only 256 KB for a block |
| Give the waiting write a later time | Checkpoints, past reads and the standby's barrier have already read its first time |
| End only that key's round, without its waiting writes | No release can omit an applied write (rules 1 and 2). It needs a new transition in the log, the offers and their models |

**Cost.** One failover of that replica's keys. While the fault lasts and a client or timer repeats the write, each next holder has one, about every 45 s.

**Real processes.** Two replicas, with timeouts of all large records' puts and a client that resends 1.6 MB. The erasure of another key completed after 45 s, and without the fix not within 125 s.
The slowest of 1,260 writes to other keys took 0.34 s, against 0.14 s without the seal. None failed, and the resent write was applied once.

**Tests.** `BlockedErasureScenarioTest.completesWhileRecordPutsOfSeveralMegabytesFail`, `completesWhileClientResendsWriteWhoseRecordPutsFail` and `keepsLogWithLargeRecordOpenDuringStoreOutage`.
