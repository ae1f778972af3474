# A replica without access to one prefix kept its keys

Found by the stress tester, a model.

**Symptom.** With 403 for `heads/` on one of three replicas, a third of the keys were unwritable, and it stayed ready.

**Cause.** Health trials used only `probes/`.

**Fix.** If the shard works while a head, page or log object keeps failing, the trials use that name plus `.probe`. The put has an
`If-Match` that is never true, so it tests the permission and stores nothing. Probing the object itself would send foreign bytes
to a head, and would start trials for every damaged object. Throttling starts no such trial, since a store throttles a prefix for
all.

**Cost.** A field in `ProbeRequest` and its echo in `ProbeResult`. An earlier release sends no echo, so its answer does not count.

**Test.** `HealthTest.withdrawsReplicaThatIsDeniedHeads`, and `withdrawsNobodyWhenAllAreDeniedHeads` for the opposite case
