# The answer to an erased id confirmed its content

**Symptom.** After an erasure, an event with an earlier id got `duplicate` for the right quantity and `id_conflict` for any other. An export also had the 64-bit hash, which a search over quantities can match.

**Cause.** An erasure hides the results of earlier ids, but lookups still compared their hashes.

**Fix.** `IdReader` treats an erased record as one that was imported without content, so only its timestamp is compared. If an id has several records, the lookup is repeated without the hash, which would otherwise select among them. Scans, and so exports, give no hash.

Id pages kept the hash at first, and [now lose it](../state/erased-hash-stays-in-bucket.md).

**Cost.** A new request that reuses an erased id and its timestamp is answered as a retry. It was never applied, but `id_conflict` said so.

**Test.** `ErasureApiTest`, `KeyStateModelTest`
