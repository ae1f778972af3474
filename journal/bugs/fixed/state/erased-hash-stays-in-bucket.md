# An erased request's hash stayed in the bucket

Found by a developer, a model, by reading.

**Symptom.** A reader of the bucket could confirm a guess of an erased request, such as its quantity, for up to 35 days.

**Cause.** An erasure rewrote only the id runs with results, and kept every hash.

**Fix.** At feature level 4 it flushes the earlier ids from the head, and rewrites each run that has one, with the hash of an id that was imported without content. Lookups already treated erased ids so. A run states the version below which it has no hashes, so a later erasure skips it.
A keyed hash whose secret the erasure deletes was rejected without a build: clients compute the hash, and each key would need a secret in its head, its exports and its standby.

**Cost.** An erasure rewrites the runs of plain events too, within the stated minute for 10 million ids. That was not measured again.

**Left.** The hashes of erasures that completed below level 4 go with a merge or their expiry. An id's fingerprint must stay, and confirms a guess of the id. So does the hash of an import, of its whole content.

**Test.** `ErasedHashScenarioTest`
