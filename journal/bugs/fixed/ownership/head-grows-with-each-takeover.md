# A head grew with each takeover until no replica could read it

**Found by** the ownership tester, a model.

**How it showed.** Page puts failed while one key saved 32 MB under each of four holders. Its head reached 95 MB, and every replica then exited, also after the fault had ended.

**Cause.** The writes that a head carries counted toward no limit. A head and its records were read before any reservation, and then copied by the parser, the state, the snapshot, the frame and each hedged put.

**Fix.** Carried writes count toward the key's limit, and hold a reservation. Takeovers, store reads, `export` and `fsck` get the first 512 KB of a head, and the size of its records from the log's index, and reserve before they read more. A large head is parsed and encoded without copies, and its put is not hedged. A recoverer no longer reads records that are too large for an offer.

With real processes, 0ae465f with a 6 GB heap left two keys, each with a head of 94 MB and 31 MB of records. `export` and `fsck` read them with 512 MB. Two 512 MB replicas answered after 1.9 and 4.0 s, and had checkpointed both after 7.2 s. The exported items were equal before and after.

**Cost.** While page puts fail, a new holder refuses a full key's large writes, and a replica refuses takeovers beyond about 100 MB of carried writes for each 512 MB of heap, until it has [unloaded the failing keys](carried-writes-block-takeovers.md). The stored bytes are unchanged.

**Test.** `HeapAccountingTest.boundsTheHeadOverSeveralTakeoversWithoutACheckpoint` and `readsLargeHeadsAndRecordsOneAtATime`.
