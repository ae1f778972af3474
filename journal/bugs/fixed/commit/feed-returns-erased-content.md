# The feed returned erased content

Found by an independent tester, a model, on real processes of 0.3.0.

**Symptom.** For about 5 s after `DELETE` had returned, every feed page had the content. After a stop of the fleet in that time, a change export had it until the next start.

**Cause.** `PartitionRead` hid only the erasures that a manifest has. Until the ingest, an erasure is in a root or an interval object.

**Fix.** At feature level 4 the holder puts the empty object `erasures/TEXT.TIME` after the erasure is saved, and holds the key's answers until then. Each later holder repeats that while the erasure is pending. The feed lists these markers before it reads the manifests. The first sweep deletes them.

| Other option | Why not |
| --- | --- |
| The marker before the save | It would hide records before an erasure that is never saved. For the same reason it waits for a root on a zonal stream |
| Answer once the interval object is stored, and let the feed read those | After a crash the answer would wait for the sealed log's archiving |
| Put the erasure into the manifest | The maintainer would apply and drop it before the earlier records are ingested |
| The feed reads each key's head and log | Hundreds of reads for each page |

**Cost.** An erasure is answered one put later, and its key's answers wait while that put fails. Each feed page needs one more LIST.

**Left.** Level 3 has no markers. A store read can show an erasure [before its marker](../../open/feed-before-erasure-marker.md), while its caller has no answer yet.

**Tests.** `ErasedContentScenarioTest.omitsErasedRecordsFromFeed` and `answersErasureAtNextHolderOnlyAfterItsMarker`, with the mutants `rule52/*marker*`.
