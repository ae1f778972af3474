# The sweeps missed a promoted standby's inbox, and some unsaved large records

**Found by** a review of the code, by a model.

**How it showed.** A delayed or duplicated put stored erased content again, and it outlasted the last sweep.

| Object | Cause | Fix |
| --- | --- | --- |
| A file or large record in the inbox of a promoted standby | Only `replicate` swept the inbox, and the promotion hands its sweeps to the holders | In a promoted cluster, a holder's sweep deletes all objects of the inbox's partition except the manifest and its copy |
| The large record of a fenced holder's unsaved write, whose version and time follow the erasure | The sweep compared only those two. The key's state lacks the erasure's round | If the key has such a record, the sweep reads the round from the erasure's own change record, and deletes the records of earlier rounds |

Storing the round in the key's state was rejected: it changes the format of every delta with an erasure, for a number that the archive has already.

**Cost.** One LIST for each sweep in a promoted cluster. About three GETs for each sweep of a key with later large records.

**Tests.** `ArchiveSweepScenarioTest`
