# A delayed put stored erased content after `complete`

- **Found by** the fault tester, a model, with real processes. The journal knew the case of a dead writer, and both erasure checks exempted late puts.
  Without the exemption, 17 of 9,000 seeds kept erased content.
- **Symptom.** A page or run put timed out, its retry succeeded, and the organization was erased. The first attempt then landed. Its content stayed,
  with a healthy holder, and also after `fsck --collect`.
- **Cause.** Pages and runs were put without a condition, and segments with `If-None-Match`. Both succeed once the object is deleted.

## Options

| Option | Verdict |
| --- | --- |
| Remember attempts with an unknown outcome, and delete again | Not built. `complete` is false between the put and the deletion, no time bounds the delay, and the memory dies with the writer |
| Encrypt with keys in heads and roots | Complete, but 0ae465f could not read the objects, so it excludes a rolling upgrade |
| A placeholder, a confirmation of the log, and the content with `If-Match` | Chosen for pages and runs (rule 20) |
| Tombstones where a segment could still land | Chosen for slots (rule 21). A placeholder would double a commit's latency, and a sealer would misread it |

The confirmation proves that the placeholder existed before any seal, so the listing of a retirement or an erasure has its name. A page of a released
key is covered too: its holder answers the purge only after it has discarded the state. Each placeholder has other bytes, or a delayed one would restore the ETag
that a delayed content put expects.

A live stream writer knows which of its puts have an unknown outcome. The recoverer of a dead one does not even know the slot numbers, so the writer
reserves blocks of 64 slots by empty objects.

The first version of the fix removed the listing that deletes recreated segments. The erasure tester, a model, then had a proxy deliver one put twice. The writer saw one success and
deleted the slot, and the second copy outlived a later erasure. The listing is back, at one LIST for each erasure and each 10 s of a stream. It skips a slot whose tombstone is in flight, or it could delete that
tombstone. A copy that lands after the completion stays until the next listing; rejecting it would take a permanent tombstone for every segment.

## Cost

- Two puts for each page and run, and two more round trips. Writes above 64 KB wait for those; checkpoints, merges and imports take longer.
- With 1.2 s added to every store request, writes of 600 KB come near the request timeout. Just after a kill, 20 of 20 failed, including their size probe; 10 failed the first retry and none the second.
  Of 20 later writes, which needed no probe, 14 failed and were not retried. In 0ae465f, 13 failed, none at the first retry, and none of the later ones, which took up to 10.2 s. That is one run each, with three replicas on two cores.
- Large writes hold their memory about twice as long. With 30 clients that send 1 MB writes to one 512 MB replica on `s3-standard`, at about 23 a second, logged writes reserve 60 MB on average instead of 27 MB.
  All reservations then reach the 140 MB that large items may use, and 1% to 4% of the writes are refused; 0ae465f refused none.
  Eight clients with 1,000-put transactions on one key save 462 and 478 in 20 s instead of 687 and 738.
  A build without placeholders refused none and saved 798, in one run each. A smaller headroom in `LogBacklog`, the first guess, did not end the refusals.
- `simulate --seed 1 --deploy 16 --restarts 1 --keys-per-replica 2000 --faults crash`: 5% more puts in the steady phase (1,131 to 1,188), with a p99 of 129 ms against 132.
- With the stream, one put and one get for 64 slots, and 64 tombstones for each block that a failed writer had reserved.
- 0ae465f reads everything that is stored. Its own puts stay unconditional, and its retirements leave reservations to `fsck --collect`.
- MinIO 2025-01-20 accepts `If-Match` for an absent object (minio/minio#21526, fixed since). There a delayed page or run still lands, so `UploadGate` and the
  collection after a fence stay.

## What no deletion can fix

A store decides on a delayed put by that object's present state alone, and no process need be running then. MinIO 2025-01-20 accepts every condition for an absent object,
and every store accepts a segment's `If-None-Match` for one. A writer cannot know that the network has copied a put. With single puts, only an object that stays
under the name can reject the copy: a permanent tombstone for each deleted page and run on that MinIO, and for each segment, 4.3 million a day for one stream.
That was not built, and neither was the encryption above. Both cases remain expected failures.

## A prototype with multipart uploads

An upload id can be completed once, and an abort revokes it, whatever the object's state. A script tried that on a single-node MinIO 2025-01-20:

| Case | Result |
| --- | --- |
| A part or completion that arrives after its upload is aborted | 404, and nothing is stored |
| A second copy of a completion, after the object is deleted | 404 |
| A completion with `If-None-Match` over a tombstone | 412 |
| 500 completions that race with "list the uploads, abort them, delete" | 79 accepted, and no object left |
| A first completion after a plain delete | Accepted; until then the part stays on the disk |
| A listing of the uploads under a key's prefix | Empty. Only the exact name finds an upload |
| 64 KB, three times 100, on a loaded machine | Medians of 6.8 to 7.9 ms, against 2.3 to 2.9 ms for a put |

So both leaks can be closed without a change of the stored objects. It was not built into the product:

- Every deletion of a page or run would list that name's uploads, instead of sharing one request with 999 others. The parts of an unfinished upload are a new copy of the content, which neither `fsck` nor an erasure by 0ae465f finds.
- It needs permissions to list and abort uploads, which the credentials of a running fleet may lack. The emulator and the simulator have no multipart uploads, so no fault test would cover the new write path.
- A segment would take three billed requests and at least two round trips instead of one, and the stream exists only to save puts.

## Tests

`ErasureScenarioTest.rejects…`, `StreamScenarioTest.rejectsDelayedSegment…`, `StreamScenarioTest.…DuplicatedSegment…`, `UploaderTest` and `model/upload.pml`. Neither `ErasureCheck` has an exemption, and the simulator's
also searches every put after a completion.
