# A duplicated put stores erased content again, until the last sweep

Found by the core tester, a model. The time is bounded, and cannot be 0.

**Symptom.** A proxy delivered each put again after 12 s. A page and a run of an erased organization then had their content, also after `fsck --collect`.

**Cause.** The copy of the placeholder passes `If-None-Match` and gets the same MD5 ETag, so the copy of the content passes `If-Match`. A segment needs only one copy, and so does a page on a store that accepts `If-Match` for an absent object.

## No deletion can exclude it

1. A store decides a put by the request, the object's present state and its clock.
2. An upload is a sequence of puts that leads from "absent" to the content. A deletion restores "absent", so copies of that sequence lead there again, whatever its length, until their signatures expire.
3. The writer gets the same responses whether or not the network holds such copies, and no process need be running when they land.

So until the signatures expire, only an object that stays under the name rejects the copies. The writer cannot tell which names need one, so every name that was ever written would:
4.3 million objects a day for one stream. That is no longer a deletion, and it does not help where the store ignores the condition.

| Other option | What it leaves |
| --- | --- |
| Report `complete` only after the last sweep | The same content for the same time, and an erasure that takes 30 minutes instead of the promised 2 |
| Encrypt, and delete the key | The copy still lands, as ciphertext. The key is in a head, whose conditional put no copy can pass, so this would end the exposure. It replaces the promise to delete every copy, and release 0.2.0 could read no object. Not built |
| Multipart uploads | Rejects the copies of pages and runs, but unfinished parts are new copies, and a segment would take two round trips. [Prototype](../../decisions/commit/late-put-after-erasure.md) |

## The bound

**Claim.** No erased content is in the bucket after the last sweeps, which are due 30 minutes after the completion and after each earlier retirement of a log, and run then or at the fleet's next start.

- Each put that can store the content was signed before the completion. A placeholder is signed before its log is confirmed open (rule 20), and a segment before its log is purged or its slot has a tombstone (rule 21).
- The store refuses a signature that is 15 minutes old, and one that is 15 minutes ahead. So the last such put begins within 30 minutes.
- Every name has a sweep: the key's holder purges the logs of all members and lists the key's pages and its partition of the history, and a marker names each retired log.
- No failure cancels a sweep. A head records the key's last sweep (`swept_version`) only after its deletions, and each holder repeats it until then. A log's marker is stored before its member object is deleted, and is deleted after its sweep.

The last point was false at first. Sweeps were timers of one process: a holder resumed them only within an hour of the completion, and nobody resumed those of a retired log. The content then stayed until `fsck --collect`.

The claim assumes a store that checks signatures and conditions. Where `If-Match` passes for an absent object, a process that is paused before it signs a put can send that put at any later time.
It then deletes the object when it finds its log sealed, unless it is killed first. Replicas warn of such a store at their start.

**Cost of storing the sweeps.** One checkpoint for each erasure; one put, GET and delete for each retired log; one LIST for each replica every 10 minutes. Each key that an earlier release has erased is swept once.

**Tests.** `ErasureScenarioTest.sweeps…`. `UploaderTest.storesNothingAfterDeletionIf…` are expected failures.
