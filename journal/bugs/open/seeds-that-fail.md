# Seeds that have failed

`orgledger simulate --seed N --trace` replays a seed, but only at the commit that found it. No seed below lost a write or applied one twice.
At 1856b533, none of 20,000 fresh seeds from 135000000 failed.

| Seeds | Commit | Cause | State |
| --- | --- | --- | --- |
| 113006256, 113008531, 113008902, 113014688 | fbc577c2 | [A member object was deleted before its log's runs](../fixed/commit/member-deleted-before-runs.md) | Fixed |
| 113002420, 113019372 | fbc577c2 | [A record was days older than its event](../fixed/time/record-precedes-its-event.md) | Fixed |
| 113003301; 124001949 | fbc577c2; 92ef8827 | [An undecided zonal read was reported as corruption](../fixed/commit/undecided-read-names-wrong-buckets.md) | Fixed |
| 113017746 | fbc577c2 | [One 409 ended the probes of an idle shard](../fixed/membership/conflict-ends-idle-probes.md) | Fixed |
| 124003131 | Before 13ab0f92 | [A waiting read delayed the answers of saved writes](../fixed/commit/read-delays-saved-answers.md) | Fixed |
| 124016574 | 6a508090 | [A past read ended early, and gave a wrong answer](../fixed/state/past-read-ends-at-retimed-record.md) | Fixed |
| 113008720 | fbc577c2 | [A listing timed a read out](../fixed/state/long-listing-fails-past-read.md). With that fixed, a read takes over 2 minutes, because [interval objects accumulate](../fixed/state/interval-objects-accumulate.md) | Fixed for a store that lists more names than are created; the seed was not run again |
| 623688055960; 704013628 | f19795e8; 5693a55b | [Each step of an ingest read large sections again](../fixed/state/ingest-rereads-large-sections.md), so an erasure stayed pending | Fixed |
| 1552; 704005810, 704007160 | 67a2808c; 5693a55b | [A replica that had shed its weight stayed unready in an idle fleet](../fixed/ownership/idle-replica-stays-unready.md) | Fixed |
| 730000133 | 5693a55b | [A holder did not recognize its own restored head](../fixed/ownership/restored-checkpoint-looks-foreign.md) | Fixed |
| 730008152 | 5693a55b | [The audit missed an offer between two engines](../fixed/testing/audit-misses-offer-between-engines.md) | Fixed |
| 741006586 | 3774cb8a | A read by time gets `EXPIRED`. Its start precedes the retention, and a takeover had given the record before it a later time, so the reader cannot exclude a gap. By the code and the trace, the refusal is right and `ArchiveCheck` too strict | Open: the checker is unchanged |
| 741004764 | 3774cb8a | With a cache of 1 KB, each job of one key took about 27 page reads and a checkpoint. 45 were saved in 31 s, and the check allows 250 ms for each. It resembles [this limit](tiny-budget-misses-job-deadline.md) | Open: not traced further |
