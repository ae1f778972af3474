# A creation marker tells a deleted head from a new key

**Problem.** An absent head meant both "new" and "deleted from outside". Three searches of the logs guessed which, and missed a key whose log was open, unreadable or one of many sealed ones.
A replica then created the key again, and listings omitted it. No log lists a key without a holder, so no search can cover those.

**Decision.** An empty object `created/TEXT` follows the key's first head and precedes its first answer. Whoever finds no head reads the marker and, if that exists, the head again.
`model/creation.pml` checks this. The simulator's fault `DELETED_HEAD` hides heads from GETs, and the store audit checks the order of the puts.

**Assumption.** No creation of the same key is running at the deletion. The store accepts a delayed `If-None-Match` put after a deletion, whatever its sender had read. That equals a rollback of the head, which no marker can detect.

## Options

| Question | Option | Result |
| --- | --- | --- |
| When is the marker put? | Before or beside the first head | A crash between the two looks like a deletion |
| | After the head, before the first commit | One more put in the latency of a first write |
| | Beside the first commit; answers wait for both | Chosen |
| When is it read? | Always beside the head | One more GET in every takeover that no offer started |
| | Only after an absent head | One more GET in the latency of every first write |
| | Beside the head, once for each absent key since a head was last found | Chosen. An isolated new key waits for one more GET, and a burst for none |
| | Also beside the head for the 16 lookups after an imported key | Added with [idle keys](idle-keys.md), where it took the first write's p99 from 212 to 178 ms |
| How does a successor know that it exists? | A flag in each log record | Not built: it needs a second write after the marker, and a field in every delta |
| | A flag in the head, from the next head put on | Chosen. A takeover of a head without it reads the marker, or puts it, before its own head: once in a key's life, after an import, an upgrade, or a crash before the first checkpoint |
| What do listings use? | The markers alone | Omits older keys, and those of an interrupted import |
| | Both prefixes, merged | Chosen. The same merge finds the deleted heads and the keys without a marker |

Older keys need no holder: one replica lists them once, 30 s after it has learned of level 3, and puts their markers. It ends with the keys that a log lists without a head.

## A burst of new keys

`AdmissionScenarioTest`: 2,400 new keys a second on one simulated reference core, where a store request costs 1 ms. One seed.

| Variant | Admitted writes that time out | p99 of loaded keys |
| --- | --- | --- |
| Without markers | 0 | Under 300 ms |
| Marker read after the head's | 710 | Under 300 ms |
| Marker read beside the head's | Not counted | 404 ms |
| The same, and the marker's put holds a takeover permit (chosen) | 449 | 212 ms |

I had expected the marker to cost only latency. It doubles the requests of a new key, and so nearly halves the rate at which a saturated core creates keys. The timeouts are [fixed](../../bugs/fixed/http/burst-of-new-keys-times-out.md).

## What remains of the log searches

A bucket at level 2 has no markers, and its export, store reads, import and takeovers are documented to detect a deleted head that a log lists. So `ListingSearch` and the log pass of `MissingHeadSearch` stay,
and run only until every key has a marker. The import's own search is deleted. On such a bucket it now uses `ListingSearch`, with one LIST for each new key in place of one for each batch.

No released version stores markers, and none can be required while a 0.2.0 replica may still create keys: by default, for a day after the upgrade. Without the two searches, a deleted head in such a bucket would again be
a new key, an export that omits it with exit code 0, or an import over its writes, all of which 0.2.0 reports (`DeletedHeadImportTest.keepsWritesThatALogHas` at level 2). They can go when level 2 is no longer supported.

## Import

10,000 small organizations into an empty bucket with the latency `s3-standard`, alternately, while a build shared the cores: 10.2, 9.5 and 11.5 s before; 11.4, 12.0 and 13.1 s with markers.
The later build also has other changes. The latency of a first write and the benchmark's preload were not measured.

## A checkpoint that meets the deletion

The new simulator fault showed that a holder took an absent head for a takeover, and stayed in its checkpoint even after the head was restored. It now repeats the same put every 5 s.
