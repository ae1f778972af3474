# A replica without access to one prefix kept its keys

Found by the stress tester, a model.

**Symptom.** With 403 for `heads/` on one of three replicas, a third of the keys were unwritable, and it stayed ready.

**Cause.** Health trials used only `probes/`.

**Fix.** If the shard works while a head, page or log object keeps failing, the trials use that name plus `.probe`. The put has an
`If-Match` that is never true, so it tests the permission and stores nothing. Probing the object itself would send foreign bytes
to a head, and would start trials for every damaged object.

**Throttling** starts such a trial only after 12 s in which no request of that method and kind of object has passed. A build without that condition withdrew a busy replica at its own rate limit, which an idle peer always beats
(`keepsKeysOfReplicaThatExceedsItsOwnRateLimitForHeads`). The keys therefore wait about 18 s, which exceeds the 10 s of other faults (`servesEveryKeyWhileHeadsOfOneReplicaAreThrottled`).

**Cost.** A field in `ProbeRequest` and its echo in `ProbeResult`. An earlier release sends no echo, so its answer does not count.

**Test.** `HealthTest.withdrawsReplicaThatIsDeniedHeads`, and `withdrawsNobodyWhenAllAreDeniedHeads` for the opposite case
