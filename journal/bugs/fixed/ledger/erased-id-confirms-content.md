# The answer to an erased id confirmed its content

**Symptom.** After an erasure, an event with an earlier id got `duplicate` for the right quantity and `id_conflict` for any other. An export also had the 64-bit hash, which a search over quantities can match.

**Cause.** An erasure hides the results of earlier ids, but lookups still compared their hashes.

**Fix.** `IdReader` treats an erased record as one that was imported without content, so only its timestamp is compared. If an id has several records, the lookup is repeated without the hash, which would otherwise select among them. Scans, and so exports, give no hash.

**Not changed.** Id pages keep the hash until the id expires, which the manual lists among what an erasure keeps. Removing it would rewrite every id page of the key, and not only those with results.

**Cost.** A new request that reuses an erased id and its timestamp is answered as a retry. It was never applied, but `id_conflict` said so.

**Test.** `ErasureApiTest`, `KeyStateModelTest`
