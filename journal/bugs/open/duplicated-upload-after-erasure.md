# Duplicated page and run puts store erased content again

Found by the core tester, a model. Open.

**Symptom.** A proxy delivered each put again after 12 s. A page and a run of an erased organization then had their content, also after `fsck --collect`.

**Cause.** The copy of the placeholder passes `If-None-Match` and gets the same MD5 ETag, so the copy of the content passes `If-Match`.

**Why no further condition helps.** A store decides a put by the object's present state, and derives the ETag from the bytes. An upload is a sequence of puts that leads from
"absent" to the content. A deletion restores "absent", so the same sequence leads there again, whatever its length, and no process need be running.
What remains is a permanent tombstone for each page and run, encryption, or multipart uploads; [the earlier entry](../../decisions/commit/late-put-after-erasure.md) has their costs and a prototype.
A later listing only shortens the time. [Sweeps](../../decisions/store/store-contract.md) now do that, 1 and 30 minutes after the completion.

**Test.** `UploaderTest.storesNothingAfterDeletionIfBothPutsAreDuplicated`, an expected failure.
